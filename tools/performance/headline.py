"""Finds the highest offered rate of a workload at which p99 stays within 1 ms.

A trial starts a cluster, offers one rate, and destroys the home of the log in the middle of the
run, or without a log the busiest controller. It passes if the p99 of reads and writes is within the
limit both before the crash and from 5 s after it. The transport ceiling is searched by the same
rule, without a crash. Prints one line of JSON per trial, and one with the result of each search.
Unknown options go to `symblock bench`. `--workload vireo-databases` measures it with flushes.

Usage: PYTHONPATH=tools python3 -m performance.headline
"""

import argparse
import functools
import math
from collections.abc import Callable
from typing import Any

from performance.measurement import (create_parser, format_host_options, plan_crash, print_json,
                                     run_bench, run_ceiling, select_fields, start_cluster)

MAX_P99_MICROSECONDS = 1000
RECOVERY_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--workload", default="vireo", help="a name or a file")
    parser.add_argument("--no-crash", action="store_true")
    parser.add_argument("--duration", type=int, default=30,
                        help="the seconds that count before the crash, and again after it")
    parser.add_argument("--min-rate", type=int, default=25_000)
    parser.add_argument("--max-rate", type=int, default=800_000)
    parser.add_argument("--trials", type=int, default=6, help="per search")
    parser.add_argument("--systems", nargs="+", choices=["symblock", "ceiling"],
                        default=["symblock", "ceiling"])
    arguments, bench_options = parser.parse_known_args()
    arguments.bench_options = bench_options
    return arguments


def compute_percent_above_limit(windows: list[Any]) -> float:
    def count_without_flushes(field: str) -> int:
        # Before 0.4.0, a request class had no count_above_1ms.
        return sum(window[field] - window["flushes"].get(field, 0) for window in windows)

    slow_count, count = count_without_flushes("count_above_1ms"), count_without_flushes("count")
    return 100 * slow_count / count if count else 100


def try_cluster(arguments: argparse.Namespace, rate: int) -> dict[str, Any]:
    duration = arguments.duration
    start_seconds = [0] if arguments.no_crash else [0, duration + RECOVERY_SECONDS]
    with start_cluster(arguments) as cluster:
        report = run_bench(cluster, [f"--workload={arguments.workload}", f"--rate={rate}",
                                     f"--duration={start_seconds[-1] + duration}",
                                     *format_host_options(arguments), *arguments.bench_options],
                           None if arguments.no_crash else plan_crash(cluster, duration)[1])
    percents = [compute_percent_above_limit(report["windows"][start:start + duration])
                for start in start_seconds]
    return {"passed": max(percents) <= 1 and report["io_errors"] == 0,
            "percent_above_1ms": [round(percent, 2) for percent in percents],
            **select_fields(report, "p50_us", "longest_stall_us", "io_errors", "steal_fraction",
                            "cpu_us_per_op", "flushes"),
            "commits": report.get("commits")}


def try_ceiling(arguments: argparse.Namespace, rate: int) -> dict[str, Any]:
    report = run_ceiling(arguments, rate, is_polling=True)
    return {"passed": report["p99_us"] <= MAX_P99_MICROSECONDS,
            **select_fields(report, "p50_us", "p99_us")}


def search_rate(system: str, try_rate: Callable[[int], dict[str, Any]],
                arguments: argparse.Namespace) -> int | None:
    """Bisects on a logarithmic scale. Returns the highest rate that passed, if any did."""
    low, high = arguments.min_rate, arguments.max_rate
    highest_rate = None
    for _ in range(arguments.trials):
        rate = int(round(math.sqrt(low * high), -3))
        trial = try_rate(rate)
        print_json({"system": system, "rate": rate, **trial})
        if trial["passed"]:
            low = highest_rate = rate
        else:
            high = rate
    return highest_rate


def main() -> None:
    arguments = parse_arguments()
    for system in arguments.systems:
        try_rate = functools.partial(try_ceiling if system == "ceiling" else try_cluster, arguments)
        print_json({"system": system, "highest_rate": search_rate(system, try_rate, arguments)})


if __name__ == "__main__":
    main()
