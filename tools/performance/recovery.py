"""Times re-mirroring under load and a warm restart, for each size of dirty data.

Nothing is destaged for its age, so all data is dirty, except in the half of the volumes that is
flushed. One controller is destroyed under `vireo`. Then the others are killed, and restart from
their caches. Prints one line of JSON per size.

Usage: PYTHONPATH=tools python3 -m performance.recovery --cache-size 12G --data-sizes 2G 20G
"""

import argparse
import time
from typing import Any

from fault_campaign.target import Target
from harness.bench import format_flush_options
from performance.measurement import (create_parser, format_host_options, print_json, run_bench,
                                     select_fields, start_cluster)

CRASH_SECOND = 3
TIMEOUT_SECONDS = 900


def measure_remirroring(cluster: Target, victim: str) -> dict[str, float]:
    def count_synced_bytes(status: Any) -> int:
        return sum(node["synced_bytes_total"] for node in status["controllers"]
                   if node["name"] != victim)

    initial_bytes = count_synced_bytes(cluster.get_status())
    start_time = time.monotonic()
    cluster.kill_nodes(victim)
    cluster.wait_for_state(victim, "down")
    cluster.wait_for_health("ok", TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    copied_bytes = count_synced_bytes(cluster.get_status()) - initial_bytes
    cluster.erase_storage(victim)
    return {"remirror_gb": round(copied_bytes / 1e9, 2), "remirror_seconds": round(seconds, 2)}


def measure_warm_restart(cluster: Target) -> dict[str, float]:
    dirty_bytes = cluster.get_status()["dirty_bytes"]
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    start_time = time.monotonic()
    cluster.start()
    cluster.wait_for_health("ok", TIMEOUT_SECONDS)
    return {"restart_dirty_gb": round(dirty_bytes / 1e9, 2),
            "restart_seconds": round(time.monotonic() - start_time, 2)}


def measure_size(arguments: argparse.Namespace, data_size: str) -> dict[str, Any]:
    result: dict[str, Any] = {"data_size": data_size}
    with start_cluster(arguments, destage_age="24h") as cluster:
        state_path = cluster.directory / "bench.state"
        victim = cluster.get_node_names("controller")[-1]
        report = run_bench(
            cluster,
            ["--workload=vireo", f"--set=data_size={data_size}", f"--rate={arguments.rate}",
             f"--duration={arguments.duration}", f"--keep={state_path}",
             *format_flush_options("vireo"), *format_host_options(arguments)],
            {CRASH_SECOND: lambda: result.update(measure_remirroring(cluster, victim))})
        result.update(select_fields(report, "longest_stall_us", "io_errors", "steal_fraction"))
        result["min_ops_per_second"] = min(window["ops_per_second"] for window in report["windows"])
        result.update(measure_warm_restart(cluster))
        cluster.run_command("bench", "--verify", state_path)
    return result


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--data-sizes", nargs="+", required=True, metavar="SIZE",
                        help="each at most a quarter of all caches")
    parser.add_argument("--rate", type=int, default=200_000, help="in ops/s")
    parser.add_argument("--duration", type=int, default=12, help="of the load, in seconds")
    arguments = parser.parse_args()
    for data_size in arguments.data_sizes:
        print_json(measure_size(arguments, data_size))


if __name__ == "__main__":
    main()
