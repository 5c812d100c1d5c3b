"""Runs `symblock bench` with a callback in each second of its measured traffic."""

import json
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from typing import Any

from harness.cluster import Cluster, CommandError, find_binary


def run_observed_bench(cluster: Cluster, arguments: Sequence[object],
                       handle_second: Callable[[], None]) -> Any:
    """Calls handle_second at the end of each window, and returns the report."""
    command = [str(word) for word in
               (find_binary(), "bench", "--json", "--progress", "json", *arguments)]
    messages = []
    with tempfile.TemporaryFile("w+") as output, subprocess.Popen(
            command, env=cluster.get_environment(), stdout=output, stderr=subprocess.PIPE,
            text=True) as process:
        try:
            for line in process.stderr or ():
                if not line.startswith("{"):
                    messages.append(line)
                elif json.loads(line)["phase"] == "measure":
                    handle_second()
        except BaseException:
            process.kill()
            raise
        if process.wait() != 0:
            raise CommandError(f"{' '.join(command)} exited with status {process.returncode}:\n"
                               f"{''.join(messages)}")
        output.seek(0)
        return json.load(output)
