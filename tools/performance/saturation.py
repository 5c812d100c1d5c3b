"""Measures a workload's saturation and the transport ceiling alternately, with the same shape.

Prints one line of JSON per run. Unknown options go to `symblock bench`.
Usage: PYTHONPATH=tools python3 -m performance.saturation --workload uniform
"""

from performance.measurement import (create_parser, format_host_options, print_json, run_bench,
                                     run_ceiling, select_fields, start_cluster)

CEILING_OFFERED_RATE = 5_000_000


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--workload", default="vireo")
    parser.add_argument("--duration", type=int, default=60, help="in seconds")
    parser.add_argument("--runs", type=int, default=3)
    arguments, bench_options = parser.parse_known_args()
    for _ in range(arguments.runs):
        ceiling = run_ceiling(arguments, CEILING_OFFERED_RATE, is_polling=False)
        with start_cluster(arguments) as cluster:
            report = run_bench(cluster, [f"--workload={arguments.workload}",
                                         f"--duration={arguments.duration}",
                                         *format_host_options(arguments), *bench_options])
        print_json({
            "workload": arguments.workload,
            "hosts": arguments.hosts,
            "ops_per_second": report["ops_per_second"],
            "ceiling_ops_per_second": ceiling["ops_per_second"],
            "ceiling_ratio": round(report["ops_per_second"] / ceiling["ops_per_second"], 3),
            "log_writes_per_second": round(report["log_writes"]["count"] / arguments.duration),
            "ceiling_shard_cpu_us_per_op": ceiling["shard_cpu_us_per_op"],
            "ceiling_host_cpu_us_per_op": ceiling["host_cpu_us_per_op"],
            **select_fields(report, "cpu_us_per_op", "bytes_per_second", "p50_us", "p99_us",
                            "steal_fraction", "io_errors", "wrong_answers"),
        })


if __name__ == "__main__":
    main()
