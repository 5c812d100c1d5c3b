"""Runs `symblock bench` with a callback in each second of its measured traffic."""

import json
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from typing import Any

from harness.cluster import Cluster, CommandError, find_binary

# The workloads that send flushes by themselves.
FLUSHING_WORKLOADS = ("vireo-databases", "vireo-durable")


def format_flush_options(workload: str) -> list[str]:
    """Makes every fault meet flushes. The other half of the volumes keeps the caches dirty.

    A later `--set flush_interval=0s` removes them.
    """
    if workload in FLUSHING_WORKLOADS:
        return []
    return ["--set=flush_interval=1s", "--set=flushed_volume_fraction=0.5"]


def run_observed_bench(cluster: Cluster, arguments: Sequence[object],
                       handle_second: Callable[[Any], None],
                       handle_line: Callable[[str], None] = lambda line: None) -> Any:
    """Returns the report. Passes on each measured window, and each line of stderr."""
    command = [str(word) for word in
               (find_binary(), "bench", "--json", "--progress", "json", *arguments)]
    if cluster.host_cpus:
        command = ["taskset", "--cpu-list", ",".join(map(str, cluster.host_cpus)), *command]
    messages = []
    with tempfile.TemporaryFile("w+") as output, subprocess.Popen(
            command, env=cluster.get_environment(), stdout=output, stderr=subprocess.PIPE,
            text=True, start_new_session=True) as process:
        try:
            for line in process.stderr or ():
                handle_line(line)
                if not line.startswith("{"):
                    messages.append(line)
                elif (window := json.loads(line))["phase"] == "measure":
                    handle_second(window)
        except BaseException:
            process.kill()
            raise
        if process.wait() != 0:
            raise CommandError(f"{' '.join(command)} exited with status {process.returncode}:\n"
                               f"{''.join(messages)}")
        output.seek(0)
        return json.load(output)
