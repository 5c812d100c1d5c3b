"""Measures one FUA write at a time beside the disk's own latency, and `vireo-durable` at set rates.

Prints one line of JSON for each. The pool's files are in $TMPDIR, which should be on a real disk.

Usage: PYTHONPATH=tools python3 -m performance.durable
"""

import argparse
import tempfile
from pathlib import Path
from typing import Any

from harness import Cluster
from performance.load_shapes import ONE_REQUEST
from performance.measurement import (create_parser, format_host_options, print_json, run_bench,
                                     run_disk_job, select_fields, start_cluster)

UNLOADED_SECONDS = 3


def measure_synced_write(writer_count: int) -> int:
    """Returns the mean microseconds of a 4 KiB overwrite and its fdatasync."""
    options = ["--rw=write", "--size=64M", "--offset_increment=64M", f"--numjobs={writer_count}"]
    with tempfile.TemporaryDirectory() as directory:
        run_disk_job(Path(directory), "write", *options, "--bs=1M", "--end_fsync=1")
        result = run_disk_job(Path(directory), "write", *options, "--bs=4k", "--fdatasync=1",
                              "--runtime=1", "--time_based")
    return int(1e6 * writer_count / result["iops"])


def run_fua_writes(cluster: Cluster) -> Any:
    return run_bench(cluster, [*(f"{key}={value}" for key, value in ONE_REQUEST.items()),
                               "--set=write_fraction=1", "--set=fua_fraction=1",
                               "--warmup=1", f"--duration={UNLOADED_SECONDS}"])


def measure_unloaded(arguments: argparse.Namespace) -> dict[str, Any]:
    with start_cluster(arguments) as cluster:
        report = run_fua_writes(cluster)
    return {"fio_us": measure_synced_write(1), "two_fio_writers_us": measure_synced_write(2),
            **select_fields(report, "p50_us", "p99_us", "steal_fraction")}


def measure_rate(arguments: argparse.Namespace, rate: int) -> dict[str, Any]:
    with start_cluster(arguments) as cluster:
        report = run_bench(cluster, ["--workload=vireo-durable", f"--rate={rate}",
                                     f"--warmup={arguments.warmup}",
                                     f"--duration={arguments.duration}",
                                     *format_host_options(arguments)])
    return {**select_fields(report, "ops_per_second", "io_errors", "steal_fraction"),
            **{name: select_fields(report[name], "p50_us", "p99_us")
               for name in ("reads", "writes", "log_writes", "flushes")}}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rates", type=int, nargs="*", default=[50_000, 100_000, 200_000])
    parser.add_argument("--warmup", type=int, default=30, help="in seconds")
    parser.add_argument("--duration", type=int, default=20, help="per rate, in seconds")
    arguments = parser.parse_args()
    print_json({"case": "unloaded", **measure_unloaded(arguments)})
    for rate in arguments.rates:
        print_json({"rate": rate, **measure_rate(arguments, rate)})


if __name__ == "__main__":
    main()
