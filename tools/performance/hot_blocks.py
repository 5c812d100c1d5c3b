"""Measures the balance of host operations under one skewed fio job through the agent.

Prints one line of JSON per case, with the blocks that `symblock status` names at its end.

Usage: PYTHONPATH=tools python3 -m performance.hot_blocks
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster
from performance.fio_rate import VOLUME_SIZE, run_fio
from performance.measurement import create_parser, print_json, start_cluster

CASES = {
    "one-block": ["--rw=randread", "--bs=4k", "--size=4k", "--iodepth=32"],
    "zipf": ["--rw=randrw", "--rwmixwrite=70", "--bs=4k", "--random_distribution=zipf:1.2",
             "--iodepth=32"],
    "appends": ["--rw=write", "--bs=512", "--rate_iops=1000"],
}


def get_operation_counts(cluster: Cluster) -> list[int]:
    return [controller["host_ops_total"] for controller in cluster.get_status()["controllers"]]


def measure_case(cluster: Cluster, case: str, warmup_seconds: int,
                 duration_seconds: int) -> dict[str, Any]:
    with ThreadPoolExecutor() as executor:
        job = executor.submit(run_fio, cluster, *CASES[case], "--time_based",
                              f"--runtime={warmup_seconds + duration_seconds + 1}")
        time.sleep(warmup_seconds)
        initial_counts = get_operation_counts(cluster)
        time.sleep(duration_seconds)
        counts = [count - initial_count
                  for count, initial_count in zip(get_operation_counts(cluster), initial_counts)]
        hot_blocks = cluster.run_query("balancer", "status")["hot_blocks"]
    report = job.result()
    return {"case": case, "ops_per_second": round(report["read"]["iops"] + report["write"]["iops"]),
            "ratio": round(max(counts) * len(counts) / sum(counts), 2), "hot_blocks": hot_blocks}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--warmup", type=int, default=5, help="in seconds")
    parser.add_argument("--duration", type=int, default=10, help="in seconds")
    arguments = parser.parse_args()
    with start_cluster(arguments) as cluster:
        cluster.create_volume("fio", VOLUME_SIZE)
        run_fio(cluster, "--rw=write", "--bs=1M", "--iodepth=4")
        for case in arguments.cases:
            print_json(measure_case(cluster, case, arguments.warmup, arguments.duration))


if __name__ == "__main__":
    main()
