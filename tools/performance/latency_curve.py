"""Measures latency against the offered rate, without a fault.

One run of `vireo` raises the rate in steps. A step's latency is the median over its seconds, of
which the first does not count. The transport ceiling has one run per rate. Prints one line of JSON
for performance.plot. Unknown options go to `symblock bench`.

Usage: PYTHONPATH=tools python3 -m performance.latency_curve --label 0.4.0 --rates 100000 200000
"""

import argparse
import statistics
from typing import Any

from performance.measurement import (create_parser, format_host_options, print_json, run_bench,
                                     run_ceiling, start_cluster)

QUANTILES = ("p50_us", "p99_us")


def measure_cluster(arguments: argparse.Namespace, bench_options: list[str]) -> dict[str, Any]:
    rates, duration = arguments.rates, arguments.duration
    starts = range(0, len(rates) * duration, duration)
    rate_changes = [word for start, rate in zip(starts[1:], rates[1:])
                    for word in ("--rate-change", start, rate)]
    with start_cluster(arguments) as cluster:
        report = run_bench(cluster, ["--workload=vireo", f"--rate={rates[0]}", *rate_changes,
                                     f"--duration={starts.stop}", *format_host_options(arguments),
                                     *bench_options])
    steps = [report["windows"][start + 1:start + duration] for start in starts]
    return {"steal_fraction": report["steal_fraction"],
            **{key: [round(statistics.median(window[key] for window in step)) for step in steps]
               for key in QUANTILES}}


def measure_ceiling(arguments: argparse.Namespace) -> dict[str, Any]:
    reports = [run_ceiling(arguments, rate, is_polling=True) for rate in arguments.rates]
    return {key: [round(report[key]) for report in reports] for key in QUANTILES}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--label", required=True, help="of the curve in the plot")
    parser.add_argument("--rates", type=int, nargs="+", required=True, help="ascending, in ops/s")
    parser.add_argument("--duration", type=int, default=6, help="per rate, in seconds")
    parser.add_argument("--ceiling", action="store_true", help="measure it instead of a cluster")
    arguments, bench_options = parser.parse_known_args()
    if arguments.duration < 2:
        parser.error(f"--duration {arguments.duration}: expected at least 2")
    latencies = (measure_ceiling(arguments) if arguments.ceiling
                 else measure_cluster(arguments, bench_options))
    print_json({"label": arguments.label, "rates": arguments.rates, **latencies})


if __name__ == "__main__":
    main()
