"""Measures a workload's saturation and the transport ceiling alternately, with the same shape.

Usage: PYTHONPATH=tools python3 -m performance.saturation --workload uniform
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, ClusterOptions, find_binary

CEILING_OFFERED_RATE = 5_000_000
CEILING_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default="vireo")
    parser.add_argument("--controllers", type=int, default=8)
    parser.add_argument("--shards", type=int, default=1, help="per controller")
    parser.add_argument("--cache-size", default="1G", help="per controller")
    parser.add_argument("--hosts", type=int, default=600)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--duration", type=int, default=60, help="in seconds")
    parser.add_argument("--runs", type=int, default=3)
    return parser.parse_args()


def measure_ceiling(arguments: argparse.Namespace) -> Any:
    command = [find_binary().with_name("transport_ceiling"),
               arguments.controllers * arguments.shards, arguments.threads, arguments.hosts,
               CEILING_OFFERED_RATE, CEILING_SECONDS, 1, 0]
    return json.loads(subprocess.check_output([str(word) for word in command]))


def measure_cluster(arguments: argparse.Namespace) -> Any:
    options = ClusterOptions(controllers=arguments.controllers, shards=arguments.shards,
                             cache_size=arguments.cache_size, pool_shards=None, pool_capacity=None,
                             etcd_members=None, slices=None)
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), options) as cluster:
        return cluster.run_query("bench", "--workload", arguments.workload, "--hosts",
                                 arguments.hosts, "--threads", arguments.threads, "--duration",
                                 arguments.duration)


def main() -> None:
    arguments = parse_arguments()
    for _ in range(arguments.runs):
        ceiling = measure_ceiling(arguments)
        report = measure_cluster(arguments)
        print(json.dumps({
            "workload": arguments.workload,
            "hosts": arguments.hosts,
            "ops_per_second": report["ops_per_second"],
            "ceiling_ops_per_second": ceiling["ops_per_second"],
            "ceiling_ratio": round(report["ops_per_second"] / ceiling["ops_per_second"], 3),
            "cpu_us_per_op": report["cpu_us_per_op"],
            "ceiling_shard_cpu_us_per_op": ceiling["shard_cpu_us_per_op"],
            "steal_fraction": report["steal_fraction"],
            "io_errors": report["io_errors"],
            "wrong_answers": report["wrong_answers"],
        }), flush=True)


if __name__ == "__main__":
    main()
