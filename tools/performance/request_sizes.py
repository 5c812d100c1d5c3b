"""Measures the library, the agent and the controllers' NBD ports from 512 B to 1 MiB.

The hosts run `uniform` with deep queues, and align each request to its size. Prints one line of
JSON per access path, for performance.plot. Unknown options go to `symblock bench`.

Usage: PYTHONPATH=tools python3 -m performance.request_sizes
"""

from performance.measurement import (add_size_arguments, create_parser, format_host_options,
                                     print_json, run_bench, start_cluster)

# Per thread.
MAX_QUEUE_DEPTH = 256
MAX_QUEUE_BYTES = 8 << 20


def main() -> None:
    parser = create_parser(__doc__)
    add_size_arguments(parser)
    parser.add_argument("--duration", type=int, default=10, help="per size, in seconds")
    parser.set_defaults(hosts=8)
    arguments, bench_options = parser.parse_known_args()
    with start_cluster(arguments) as cluster:
        for path in arguments.paths:
            reports = [run_bench(cluster, [
                "--workload=uniform", *format_host_options(arguments), "--volumes=4", "--warmup=1",
                f"--duration={arguments.duration}", "--set=max_alignment=1M",
                f"--set=min_request_size={size}", f"--set=max_request_size={size}",
                f"--queue-depth={min(MAX_QUEUE_DEPTH, MAX_QUEUE_BYTES // size)}",
                *(f"--nbd={node.nbd_uri}" for node in cluster.get_nodes(path)), *bench_options])
                for size in arguments.sizes]
            print_json({
                "path": path, "sizes": arguments.sizes,
                **{key: [report[key] for report in reports]
                   for key in ("ops_per_second", "p99_us", "io_errors")},
                "controller_cpu_us_per_op": [report["cpu_us_per_op"]["controllers"]
                                             for report in reports]})


if __name__ == "__main__":
    main()
