"""Measures snapshots, clones and the listing of changes.

Prints one line of JSON per case. Unknown options go to the run of `vireo` in the case `group`.

Usage: PYTHONPATH=tools python3 -m performance.snapshots --rate 100000
"""

import argparse
import os
import random
import statistics
import time
from typing import Any

import nbd

from harness import Cluster
from performance.measurement import (create_parser, format_host_options, print_json, run_bench,
                                     start_cluster)

PHASE_SECONDS = 5
SNAPSHOT_COUNT = 256
CLONE_COUNT = 1000
CHANGE_SIZE = 64 << 10
CHANGE_COUNT = 1600


def time_command(cluster: Cluster, *arguments: str) -> float:
    start_time = time.monotonic()
    cluster.run_command(*arguments)
    return round(time.monotonic() - start_time, 3)


def format_keep_option(cluster: Cluster) -> str:
    """Returns the option with which `symblock bench` does not delete its volumes."""
    return f"--keep={cluster.directory / 'kept'}"


def measure_group(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Takes one snapshot of all volumes under load."""
    names: list[str] = []
    seconds = []
    report = run_bench(
        cluster, ["--workload=vireo", f"--duration={2 * PHASE_SECONDS}",
                  format_keep_option(cluster), *format_host_options(arguments),
                  *arguments.bench_options],
        {1: lambda: names.extend(f"{name}@group" for name in cluster.get_volume_names()),
         PHASE_SECONDS: lambda: seconds.append(
             time_command(cluster, "snapshot", "create", *names))})
    return {"volumes": len(names), "seconds": seconds[0],
            "stall_us": [window["longest_stall_us"] for window in report["windows"]]}


def measure_depth(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Compares a volume's saturation rate with one snapshot and with SNAPSHOT_COUNT."""
    def take_snapshots(indexes: range) -> None:
        (name,) = cluster.get_volume_names()
        for index in indexes:
            cluster.run_command("snapshot", "create", f"{name}@s{index}")
        end_times.append(time.monotonic())

    end_times: list[float] = []
    report = run_bench(
        cluster, ["--workload=uniform", "--volumes=1", "--set=data_size=64M", "--queue-depth=32",
                  f"--hosts={arguments.threads}", f"--threads={arguments.threads}",
                  format_keep_option(cluster), f"--duration={10 * PHASE_SECONDS}"],
        {1: lambda: take_snapshots(range(1)),
         2 * PHASE_SECONDS: lambda: take_snapshots(range(1, SNAPSHOT_COUNT))})
    rates = [window["ops_per_second"] for window in report["windows"]]
    return {"ops_per_second_with_one": statistics.median(rates[PHASE_SECONDS:2 * PHASE_SECONDS]),
            "ops_per_second_with_all": statistics.median(rates[-PHASE_SECONDS:]),
            "last_snapshot_second": round(1 + end_times[1] - end_times[0])}


def measure_commands(cluster: Cluster, _: argparse.Namespace) -> dict[str, Any]:
    """Changes 100 MiB of 1 TiB at random offsets, lists the changes, and clones the result."""
    volume_size = 1 << 40
    cluster.create_volume("image", volume_size)
    cluster.run_command("snapshot", "create", "image@before")
    connection = nbd.NBD()
    connection.connect_uri(cluster.get_volume_uri("image"))
    for index in random.sample(range(volume_size // CHANGE_SIZE), CHANGE_COUNT):
        connection.pwrite(os.urandom(CHANGE_SIZE), index * CHANGE_SIZE)
    connection.shutdown()
    cluster.run_command("snapshot", "create", "image@after")
    return {"diff_seconds": time_command(cluster, "snapshot", "diff", "image@before",
                                         "image@after"),
            "clone_seconds": time_command(cluster, "volume", "clone", "image@after",
                                          *(f"clone-{index}" for index in range(CLONE_COUNT)))}


CASES = {"group": measure_group, "depth": measure_depth, "commands": measure_commands}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments, bench_options = parser.parse_known_args()
    arguments.bench_options = bench_options
    for name in arguments.cases:
        with start_cluster(arguments) as cluster:
            print_json({"case": name, **CASES[name](cluster, arguments)})


if __name__ == "__main__":
    main()
