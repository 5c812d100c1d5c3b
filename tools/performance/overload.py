"""Offers a multiple of the peak rate, and measures what is served and how soon latency recovers.

The peak is the best rate of closed loops with several queue depths. The overload then starts on a
new cluster, after --warmup seconds at the recovery rate. Prints one line of JSON per closed loop,
and one for the overload. Unknown options go to `symblock bench`.

Usage: PYTHONPATH=tools python3 -m performance.overload --warmup 0
"""

import argparse
import math
from pathlib import Path
from typing import Any

from fault_campaign.target import Target
from performance.measurement import (count_evictions, create_parser, format_host_options,
                                     print_json, run_bench, select_fields, start_cluster)

# The backlog has ended in the first window whose longest wait is below this.
MAX_RECOVERED_STALL_US = 100_000
# The run continues for this long after the backlog would have ended at 90% of the peak.
SETTLING_SECONDS = 6


def count_verdicts(cluster: Target) -> dict[str, int]:
    drain_count = sum(Path(node.log_path).read_text().count("warning: draining")
                      for node in cluster.get_nodes())
    return {"evictions": count_evictions(cluster), "drains": drain_count}


def measure_peak(arguments: argparse.Namespace, bench_options: list[str]) -> float:
    rates = []
    with start_cluster(arguments) as cluster:
        for queue_depth in arguments.queue_depths:
            report = run_bench(cluster, [*bench_options, f"--queue-depth={queue_depth}",
                                         f"--duration={arguments.peak_seconds}"])
            rates.append(float(report["ops_per_second"]))
            print_json({"queue_depth": queue_depth, "ops_per_second": round(rates[-1]),
                        **select_fields(report, "p50_us", "p99_us", "longest_stall_us",
                                        "cpu_us_per_op"),
                        **count_verdicts(cluster)})
    return max(rates)


def summarize_windows(windows: list[Any], arguments: argparse.Namespace,
                      peak_rate: float) -> dict[str, Any]:
    rates = [window["ops_per_second"] for window in windows[:arguments.duration]]
    backlog_end = next((index for index in range(arguments.duration, len(windows))
                        if windows[index]["longest_stall_us"] < MAX_RECOVERED_STALL_US), None)
    return {"served_fraction": round(sum(rates) / len(rates) / peak_rate, 3),
            "lowest_served_fraction": round(min(rates) / peak_rate, 3),
            "backlog_end_seconds": backlog_end,
            "p99_us_after_backlog":
                None if backlog_end is None else [window["p99_us"]
                                                  for window in windows[backlog_end:][:5]]}


def measure_overload(arguments: argparse.Namespace, bench_options: list[str],
                     peak_rate: float) -> dict[str, Any]:
    # Latency counts from the intended send time, so the generator also sends what it held back.
    backlog_seconds = (arguments.duration * max(arguments.factor - 0.9, 0)
                       / (0.9 - arguments.recovery_factor))
    recovery_rate = round(arguments.recovery_factor * peak_rate)
    total_seconds = (arguments.warmup + arguments.duration + math.ceil(backlog_seconds)
                     + SETTLING_SECONDS)
    with start_cluster(arguments) as cluster:
        report = run_bench(cluster, [
            *bench_options, "--warmup=0", f"--duration={total_seconds}", f"--rate={recovery_rate}",
            "--rate-change", arguments.warmup, round(arguments.factor * peak_rate),
            "--rate-change", arguments.warmup + arguments.duration, recovery_rate])
        return {"peak_ops_per_second": round(peak_rate),
                **summarize_windows(report["windows"][arguments.warmup:], arguments, peak_rate),
                **count_verdicts(cluster),
                **select_fields(report, "retries", "io_errors", "wrong_answers", "steal_fraction")}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--workload", default="vireo")
    parser.add_argument("--peak", type=float, help="in ops/s, instead of measuring it")
    parser.add_argument("--queue-depths", type=int, nargs="+", default=[128, 512, 4096],
                        help="per thread, of the closed loops")
    parser.add_argument("--peak-seconds", type=int, default=8, help="per closed loop")
    parser.add_argument("--factor", type=float, default=2, help="the offered rate over the peak")
    parser.add_argument("--recovery-factor", type=float, default=0.25,
                        help="the same, before and after the overload")
    parser.add_argument("--warmup", type=int, default=5, help="in seconds; 0 is a cold start")
    parser.add_argument("--duration", type=int, default=30, help="of the overload, in seconds")
    arguments, other_options = parser.parse_known_args()
    if not 0 < arguments.recovery_factor < 0.9:
        parser.error(f"--recovery-factor {arguments.recovery_factor}: expected between 0 and 0.9")
    bench_options = [f"--workload={arguments.workload}", *format_host_options(arguments),
                     *other_options]
    peak_rate = arguments.peak or measure_peak(arguments, bench_options)
    print_json(measure_overload(arguments, bench_options, peak_rate))


if __name__ == "__main__":
    main()
