"""Runs a workload and reports what it costs the pool: destage, read misses and disk traffic.

Usage: PYTHONPATH=tools python3 -m performance.sustained --dir DIRECTORY [BENCH OPTIONS]

The pool's files are in a temporary directory under DIRECTORY, which should be on a real disk.
Unknown options go to `symblock bench`.
"""

import argparse
import json
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.bench import format_flush_options
from harness.cluster import Cluster, ClusterOptions
from performance.measurement import run_bench, run_disk_job

BLOCK_SIZE = 4096


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--workload", default="vireo-sustained")
    parser.add_argument("--controllers", type=int, default=8)
    parser.add_argument("--cache-size", default="256M", help="per controller")
    parser.add_argument("--pool-nodes", type=int, default=3)
    parser.add_argument("--pool-shards", type=int, default=2, help="per pool node")
    parser.add_argument("--pool-capacity", default="9G", help="per pool node")
    parser.add_argument("--duration", type=int, default=60, help="in seconds")
    parser.add_argument("--kill", metavar="NODE", help="after a quarter of the duration")
    parser.add_argument("--restart", action="store_true", help="start the killed node at once")
    parser.add_argument("--roofline", action="store_true",
                        help="measure the disk with fio, and the rate at which it limits the run")
    return parser.parse_known_args()


def sample_counters(cluster: Cluster) -> dict[str, Counter[str]]:
    """Returns the counters of each node that runs, with a pool node's disk traffic."""
    status = cluster.get_status()
    samples = {node["name"]: Counter({key: value for key, value in node.items()
                                      if key.endswith("_total")})
               for node in status["controllers"] + status["pool_nodes"] if node["state"] == "up"}
    for node in status["pool_nodes"]:
        if node["name"] in samples and (process := cluster.find_process(node["name"])):
            disk = process.io_counters()
            samples[node["name"]].update(disk_read=disk.read_bytes, disk_written=disk.write_bytes)
    return samples


def inject_fault(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, float]:
    """Returns the seconds from the kill until the node listens, and until health is ok."""
    cluster.kill_nodes(arguments.kill)
    start_time = time.monotonic()
    seconds = {}
    if arguments.restart:
        cluster.start_node(arguments.kill)
        seconds["restart_seconds"] = round(time.monotonic() - start_time, 2)
    else:
        cluster.wait_for_state(arguments.kill, "down")
    cluster.wait_for_health(timeout_seconds=arguments.duration)
    return {**seconds, "redundancy_seconds": round(time.monotonic() - start_time, 2)}


def run_benchmark(cluster: Cluster, arguments: argparse.Namespace,
                  bench_options: list[str]) -> dict[str, Any]:
    samples = []
    faults = []
    with ThreadPoolExecutor() as executor:
        actions = {second: lambda: samples.append(sample_counters(cluster))
                   for second in (1, arguments.duration - 1)}
        if arguments.kill:
            actions[max(2, arguments.duration // 4)] = lambda: faults.append(
                executor.submit(inject_fault, cluster, arguments))
            bench_options = [*format_flush_options(arguments.workload), *bench_options]
        report = run_bench(cluster, ["--workload", arguments.workload,
                                     f"--duration={arguments.duration}", *bench_options], actions)
    first, last = samples
    counters: Counter[str] = sum((last[name] - first[name] for name in last), Counter())
    return {**summarize_run(report, counters), **(faults[0].result() if faults else {})}


def summarize_run(report: Any, counters: Counter[str]) -> dict[str, Any]:
    def divide_by_operations(key: str, unit: int = BLOCK_SIZE) -> float:
        return round(counters[key] / unit / counters["host_ops_total"], 4)

    return {
        **{key: report[key] for key in ("ops_per_second", "p50_us", "p99_us", "p999_us",
                                        "cpu_us_per_op", "steal_fraction", "io_errors")},
        "per_operation": {
            "read_misses": divide_by_operations("read_misses_total", 1),
            "write_through_records": divide_by_operations("write_through_records_total", 1),
            "destaged_blocks": divide_by_operations("destaged_bytes_total"),
            "relocated_blocks": divide_by_operations("relocated_bytes_total"),
            "disk_written_blocks": divide_by_operations("disk_written"),
            "disk_read_blocks": divide_by_operations("disk_read"),
        },
        "rebuilt_bytes": counters["copied_bytes_total"],
        "per_second": {key: [round(window[key] or 0) for window in report["windows"]]
                       for key in ("ops_per_second", "count_above_1ms", "p99_us", "p999_us")},
    }


def measure_disk(directory: Path) -> dict[str, float]:
    """Returns the blocks per second of sequential writes and reads, and of random reads."""
    def run_fio(direction: str, *options: str) -> Any:
        return run_disk_job(directory, direction, "--size=4G", "--ioengine=io_uring", *options)

    sequential = ["--bs=512k", "--iodepth=16"]
    timed = ["--runtime=3", "--time_based"]
    run_fio("write", "--rw=write", "--end_fsync=1", *sequential)
    writes = run_fio("write", "--rw=write", "--fdatasync=16", *sequential, *timed)
    reads = run_fio("read", "--rw=read", *sequential, *timed)
    random_reads = run_fio("read", "--rw=randread", "--bs=4k", "--iodepth=64", "--numjobs=4",
                           *timed)
    return {"writes": writes["bw_bytes"] // BLOCK_SIZE, "reads": reads["bw_bytes"] // BLOCK_SIZE,
            "random_reads": round(random_reads["iops"])}


def compute_roofline(disk: dict[str, float], per_operation: dict[str, float]) -> int:
    """Returns the operations per second whose traffic would take all of the disk's time."""
    misses = per_operation["read_misses"]
    # A miss transfers two disk blocks. The other reads are garbage collection's.
    collected_blocks = max(per_operation["disk_read_blocks"] - 2 * misses, 0)
    return round(1 / (per_operation["disk_written_blocks"] / disk["writes"]
                      + collected_blocks / disk["reads"] + misses / disk["random_reads"]))


def main() -> None:
    arguments, bench_options = parse_arguments()
    options = ClusterOptions(controllers=arguments.controllers, cache_size=arguments.cache_size,
                             pool_nodes=arguments.pool_nodes, pool_shards=arguments.pool_shards,
                             pool_capacity=arguments.pool_capacity, slices=None)
    with tempfile.TemporaryDirectory(dir=arguments.dir) as directory:
        with Cluster(Path(directory), options) as cluster:
            result = run_benchmark(cluster, arguments, bench_options)
        if arguments.roofline:
            result["disk_blocks_per_second"] = disk = measure_disk(Path(directory))
            result["disk_roofline"] = compute_roofline(disk, result["per_operation"])
    print(json.dumps(result))


if __name__ == "__main__":
    main()
