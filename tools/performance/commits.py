"""Measures commits: a 4 KiB write and then a flush, one at a time in each of some volumes.

Prints one line of JSON per volume count, and one for a write with FUA. The pool's files are in
$TMPDIR.

Usage: PYTHONPATH=tools python3 -m performance.commits
"""

import argparse
from typing import Any

from harness import Cluster
from performance.durable import run_fua_writes
from performance.measurement import (create_parser, print_json, run_bench, select_fields,
                                     start_cluster)


def run_commits(cluster: Cluster, arguments: argparse.Namespace, volume_count: int) -> Any:
    return run_bench(cluster, [
        "--workload=vireo-databases", "--rate=1", "--set=write_fraction=0",
        "--set=flush_interval=0s", f"--set=commit_logs={volume_count}",
        f"--set=data_size={2 * volume_count}M", f"--volumes={volume_count}",
        f"--hosts={volume_count}", f"--threads={min(arguments.threads, volume_count)}",
        f"--warmup={arguments.warmup}", f"--duration={arguments.duration}"])


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--volumes", type=int, nargs="*", default=[1, 128])
    parser.add_argument("--warmup", type=int, default=7,
                        help="in seconds; a host becomes a sole writer 5 s after the prefill")
    parser.add_argument("--duration", type=int, default=3, help="per volume count, in seconds")
    arguments = parser.parse_args()
    with start_cluster(arguments) as cluster:
        print_json({"case": "fua", **select_fields(run_fua_writes(cluster), "p50_us", "p99_us")})
        for volume_count in arguments.volumes:
            report = run_commits(cluster, arguments, volume_count)
            print_json({"volumes": volume_count,
                        **select_fields(report["commits"], "p50_us", "p99_us"),
                        **select_fields(report, "commits_per_second", "steal_fraction")})


if __name__ == "__main__":
    main()
