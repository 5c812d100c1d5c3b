"""Measures closed loops from saturation down to a single request, and an idle cluster.

Prints one line of JSON per case. `server_cores` is the CPU use of the controllers' and pool nodes'
processes, with polling. Unknown options go to `symblock bench`.

Usage: PYTHONPATH=tools python3 -m performance.load_shapes
"""

import argparse
import time
from typing import Any

from harness import Cluster
from performance.measurement import (create_parser, print_json, run_bench, select_fields,
                                     start_cluster, sum_server_cpu_seconds)

FEW_HOSTS = {"--workload": "uniform", "--hosts": 8, "--volumes": 8}
LARGE_REQUESTS = FEW_HOSTS | {"--queue-depth": 8, "--set=min_request_size": "1M",
                              "--set=max_request_size": "1M", "--set=max_alignment": "1M"}
ONE_REQUEST = FEW_HOSTS | {"--hosts": 1, "--threads": 1, "--queue-depth": 1,
                           "--set=data_size": "64M"}
CASES: dict[str, dict[str, object]] = {
    "saturation": {"--workload": "vireo"},
    "deep-queues": FEW_HOSTS | {"--queue-depth": 256},
    "mixed": {"--workload": "mixed"},
    "large-writes": LARGE_REQUESTS | {"--set=write_fraction": 1},
    "large-reads": LARGE_REQUESTS | {"--set=write_fraction": 0},
    "unloaded-writes": ONE_REQUEST | {"--set=write_fraction": 1},
    "unloaded-reads": ONE_REQUEST | {"--set=write_fraction": 0},
    # All hosts are connected, and together send one read per second.
    "idle": {"--workload": "uniform", "--rate": 1, "--volumes": 1, "--set=data_size": "1M",
             "--set=write_fraction": 0},
}


def measure_case(cluster: Cluster, arguments: argparse.Namespace, name: str,
                 bench_options: list[str]) -> dict[str, Any]:
    samples = []

    def sample_cpu() -> None:
        samples.append((time.monotonic(), sum_server_cpu_seconds(cluster)))

    options = {"--hosts": arguments.hosts, "--threads": arguments.threads,
               "--duration": arguments.duration, **CASES[name]}
    report = run_bench(cluster,
                       [*(f"{key}={value}" for key, value in options.items()), *bench_options],
                       {1: sample_cpu, arguments.duration - 1: sample_cpu})
    (first_time, first_cpu_seconds), (last_time, last_cpu_seconds) = samples
    cores = (last_cpu_seconds - first_cpu_seconds) / (last_time - first_time)
    if name == "idle":
        return {"server_cores": round(cores, 3)}
    return {"server_cores": round(cores, 2),
            "server_cpu_us_per_op": round(1e6 * cores / report["ops_per_second"], 1),
            "host_cpu_us_per_op": round(report["cpu_us_per_op"]["hosts"], 1),
            **select_fields(report, "ops_per_second", "p50_us", "p99_us", "io_errors",
                            "steal_fraction")}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--duration", type=int, default=20, help="per case, in seconds")
    arguments, bench_options = parser.parse_known_args()
    if arguments.duration < 3:
        parser.error(f"--duration {arguments.duration}: expected at least 3")
    for name in arguments.cases:
        with start_cluster(arguments) as cluster:
            print_json({"case": name, **measure_case(cluster, arguments, name, bench_options)})


if __name__ == "__main__":
    main()
