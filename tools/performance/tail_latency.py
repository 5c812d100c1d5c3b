"""Records p99 and p99.9 per second of `vireo` through faults and disturbances.

Each scenario runs once with each binary, on a new cluster. Prints one line of JSON per run, which
performance.plot draws, as does --plot.

Usage: PYTHONPATH=tools python3 -m performance.tail_latency --rate 150000 --plot tail-latency.svg \\
           --binaries RELEASE/bin/symblock build/bin/symblock
"""

import argparse
import contextlib
import dataclasses
import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from fault_campaign.faults import crash_and_erase, pause_node
from fault_campaign.target import Target
from harness import find_binary
from performance.measurement import (create_parser, format_host_options,
                                     format_single_volume_options, pause_repeatedly, print_json,
                                     run_bench, select_fields, start_cluster)

START_SECOND = 4
# A slow node alternately runs and is stopped for this long.
SLOW_NODE_INTERVAL_SECONDS = 0.05
ADDED_VOLUME_COUNT = 3000


def slow_down_node(cluster: Target, names: list[str]) -> AbstractContextManager[None]:
    return pause_repeatedly(cluster, names[0], SLOW_NODE_INTERVAL_SECONDS,
                            SLOW_NODE_INTERVAL_SECONDS)


@contextlib.contextmanager
def run_bulk_writer(cluster: Target, names: list[str]) -> Iterator[None]:
    """One host writes 1 MiB requests at full speed to a volume as large as all caches."""
    with cluster.start_command("bench", *format_single_volume_options("1M", 1), "--queue-depth=16",
                               "--set=data_cache_ratio=1") as process:
        try:
            yield
            if process.poll() is not None:
                raise RuntimeError(f"the bulk writer exited with status {process.returncode}")
        finally:
            process.kill()


@contextlib.contextmanager
def add_volumes(cluster: Target, names: list[str]) -> Iterator[None]:
    volume_names = [f"added-{index}" for index in range(ADDED_VOLUME_COUNT)]
    cluster.run_command("volume", "create", *volume_names, "--size=340G")
    yield
    cluster.run_command("volume", "delete", *volume_names, "--accept-data-loss", "--detach",
                        "--purge")


@dataclasses.dataclass(frozen=True)
class Scenario:
    """`inject` gets the name of the log's home. The events are its entry and its exit."""

    inject: Callable[[Target, list[str]], AbstractContextManager[None]]
    events: dict[str, int]
    duration_seconds: int
    bench_options: tuple[str, ...] = ()


SCENARIOS = {
    "crash": Scenario(crash_and_erase, {"crash": START_SECOND, "rejoin": 12}, 24),
    "crash-with-flushes": Scenario(crash_and_erase, {"crash": START_SECOND, "rejoin": 12}, 24,
                                   ("--set=flush_interval=1s",)),
    "pause": Scenario(pause_node, {"pause": START_SECOND, "resume": 8}, 16),
    "slow-node": Scenario(slow_down_node, {"slow node": START_SECOND, "end": 16}, 20),
    "bulk-writer": Scenario(run_bulk_writer, {"bulk writer": START_SECOND, "end": 16}, 20),
    "volumes": Scenario(add_volumes, {"create volumes": START_SECOND, "delete": 7}, 10),
}


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--rate", type=int, required=True, help="in ops/s")
    parser.add_argument("--warmup", type=int, default=5, help="in seconds")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--binaries", nargs="+", type=Path, default=[find_binary()],
                        help="the symblock programs to compare")
    parser.add_argument("--plot", type=Path, help="an SVG file; needs python3-matplotlib")
    arguments = parser.parse_args()
    for binary in arguments.binaries:
        if not binary.is_file():
            parser.error(f"--binaries: {binary} is not a file")
    return arguments


def run_scenario(arguments: argparse.Namespace, name: str) -> dict[str, Any]:
    scenario = SCENARIOS[name]
    start_second, end_second = scenario.events.values()
    victims: list[str] = []
    with start_cluster(arguments) as cluster, contextlib.ExitStack() as stack:
        version = cluster.run_command("--version").stdout.strip()
        report = run_bench(
            cluster, ["--workload=vireo", f"--rate={arguments.rate}",
                      f"--warmup={arguments.warmup}", f"--duration={scenario.duration_seconds}",
                      *format_host_options(arguments), *scenario.bench_options],
            {start_second - 1: lambda: victims.append(cluster.find_log_copies()[0]),
             start_second: lambda: stack.enter_context(scenario.inject(cluster, victims)),
             end_second: stack.close})
    return {"scenario": name, "version": version, "rate": arguments.rate, "events": scenario.events,
            **select_fields(report, "longest_stall_us", "io_errors", "steal_fraction"),
            "per_second": {key: [window[key] for window in report["windows"]]
                           for key in ("p99_us", "p999_us", "count_above_1ms")}}


def main() -> None:
    arguments = parse_arguments()
    if arguments.plot:
        # Only --plot needs matplotlib, whose absence must be reported before the runs.
        from performance.plot import save_plot
    results = []
    for name in arguments.scenarios:
        for binary in arguments.binaries:
            os.environ["SYMBLOCK_BINARY"] = str(binary)
            results.append(run_scenario(arguments, name))
            print_json(results[-1])
    if arguments.plot:
        save_plot(results, arguments.plot)


if __name__ == "__main__":
    main()
