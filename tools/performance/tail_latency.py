"""Records p99 and p99.9 per second of `vireo` through an overload, a crash and a rejoin.

The offered rate is doubled for 2 s. Then the home of the log is destroyed, and its slices are
mirrored again. Then it starts with an empty cache, and slices move back to it. Prints one line of
JSON, for performance.plot.

Usage: PYTHONPATH=tools python3 -m performance.tail_latency --rate 200000
"""

from performance.measurement import (create_parser, format_host_options, plan_crash, print_json,
                                     run_bench, select_fields, start_cluster)

OVERLOAD_SECONDS = 2
EVENT_SECONDS = {"overload": 8, "crash": 20, "rejoin": 35}
DURATION_SECONDS = 60


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rate", type=int, required=True, help="in ops/s")
    parser.add_argument("--overload-rate", type=int, help="the default is twice --rate")
    arguments = parser.parse_args()
    overload_rate = arguments.overload_rate or 2 * arguments.rate
    options = ["--workload=vireo", f"--duration={DURATION_SECONDS}", f"--rate={arguments.rate}",
               "--rate-change", EVENT_SECONDS["overload"], overload_rate,
               "--rate-change", EVENT_SECONDS["overload"] + OVERLOAD_SECONDS, arguments.rate]
    with start_cluster(arguments) as cluster:
        victims, actions = plan_crash(cluster, EVENT_SECONDS["crash"])
        actions[EVENT_SECONDS["rejoin"]] = lambda: cluster.start_node(victims[0])
        report = run_bench(cluster, [*options, *format_host_options(arguments)], actions)
    windows = report["windows"]
    print_json({
        "rate": arguments.rate, "overload_rate": overload_rate, "events": EVENT_SECONDS,
        **select_fields(report, "longest_stall_us", "io_errors", "steal_fraction"),
        "single_copy_seconds": [second for second, window in enumerate(windows)
                                if window["single_copy_bytes"]],
        "per_second": {key: [window[key] for window in windows]
                       for key in ("p50_us", "p99_us", "p999_us")}})


if __name__ == "__main__":
    main()
