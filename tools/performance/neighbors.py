"""Measures a light volume, alone and beside a host that saturates another volume.

The light volume has 2,000 requests per second, or with --commits one FUA write at a time.
Prints one line of JSON per neighbor. All of them use one cluster.

Usage: PYTHONPATH=tools python3 -m performance.neighbors --cache-size 256M
"""

import time
from typing import Any

from harness import Cluster
from performance.measurement import (create_parser, format_single_volume_options, print_json,
                                     run_bench, select_fields, start_cluster)

DEFAULT_NEIGHBORS = ["4K:1:64M", "1M:1:64M", "4K:1:3G", "1M:1:3G", "4K:0:3G", "1M:0:3G"]
# For the light load to create, fill and delete its volume.
SETUP_SECONDS = 3


def measure_light_volume(cluster: Cluster, duration_seconds: int,
                         has_commits: bool) -> dict[str, Any]:
    options = ["--set=data_size=16M", "--warmup=0", f"--duration={duration_seconds}"]
    if has_commits:
        report = run_bench(cluster, [*format_single_volume_options("4K", 1), *options,
                                     "--set=fua_fraction=1", "--queue-depth=1"])
        return {"commits_per_second": round(report["ops_per_second"]),
                **select_fields(report, "io_errors", "steal_fraction")}
    report = run_bench(cluster, [*format_single_volume_options("4K", 0.5), *options, "--rate=2000"])
    return {**{f"{name}_p99_us": report[name]["p99_us"] for name in ("reads", "writes")},
            **select_fields(report, "io_errors", "steal_fraction")}


def measure_neighbor(cluster: Cluster, neighbor: str, duration_seconds: int,
                     has_commits: bool) -> dict[str, Any]:
    request_size, write_fraction, data_size = neighbor.split(":")
    result = {}

    def run_light_load() -> None:
        deadline = time.monotonic() + SETUP_SECONDS + duration_seconds
        result.update(measure_light_volume(cluster, duration_seconds, has_commits))
        result["outlasted_neighbor"] = time.monotonic() > deadline

    report = run_bench(
        cluster, [*format_single_volume_options(request_size, float(write_fraction)),
                  f"--set=data_size={data_size}", "--queue-depth=2048", "--warmup=0",
                  f"--duration={1 + SETUP_SECONDS + duration_seconds}"], {1: run_light_load})
    return {**result, "neighbor_ops_per_second": round(report["ops_per_second"])}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--neighbors", nargs="+", default=DEFAULT_NEIGHBORS,
                        metavar="REQUEST_SIZE:WRITE_FRACTION:DATA_SIZE")
    parser.add_argument("--duration", type=int, default=10, help="per neighbor, in seconds")
    parser.add_argument("--commits", action="store_true", help="measure the rate of FUA writes")
    arguments = parser.parse_args()
    settings = arguments.duration, arguments.commits
    with start_cluster(arguments) as cluster:
        print_json({"neighbor": None, **measure_light_volume(cluster, *settings)})
        for neighbor in arguments.neighbors:
            print_json({"neighbor": neighbor, **measure_neighbor(cluster, neighbor, *settings)})


if __name__ == "__main__":
    main()
