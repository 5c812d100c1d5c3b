"""Measures what planned moves of the busy log's slice add to the latency of all requests.

Usage: PYTHONPATH=tools python3 -m performance.move_latency
The seconds of one run take turns: no move, a swap, and a move of both copies. Prints one JSON line.
"""

import argparse
import json
import statistics
import tempfile
from pathlib import Path
from typing import Any

from harness.bench import run_observed_bench
from harness.cluster import Cluster, ClusterOptions

ACTIONS = ("none", "swap", "move")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-size", default="1G", help="per controller")
    parser.add_argument("--slices", type=int, default=4096, help="fewer make each copy larger")
    parser.add_argument("--rate", type=int, default=50000, help="requests per second")
    parser.add_argument("--duration", type=int, default=60, help="in seconds")
    return parser.parse_args()


def move_log(cluster: Cluster, volume_name: str, action: str) -> None:
    location = cluster.locate_offset(volume_name, 0)
    home, mirror = location["mirrors"][0], location["home"]
    if action == "move":
        home, mirror, *_ = (name for name in cluster.get_node_names("controller")
                            if name not in (home, mirror))
    cluster.run_command("slice", "move", location["first_key"], home, "--mirror", mirror)


def count_write_throughs(cluster: Cluster) -> int:
    return sum(node["write_through_records_total"] for node in cluster.get_status()["controllers"])


def measure_moves(cluster: Cluster, arguments: argparse.Namespace) -> Any:
    actions = ["none"]
    log_names: list[str] = []

    def handle_second(window: Any) -> None:
        if not log_names:
            log_names.extend(name for name in cluster.get_volume_names() if name.endswith("-log"))
        actions.append(ACTIONS[len(actions) % len(ACTIONS)])
        if actions[-1] != "none" and len(actions) <= arguments.duration:
            move_log(cluster, log_names[0], actions[-1])

    initial_count = count_write_throughs(cluster)
    report = run_observed_bench(
        cluster, ["--workload", "log-hot-spot", "--hosts", 64, "--threads", 4, "--rate",
                  arguments.rate, "--duration", arguments.duration], handle_second)
    result = {key: report[key] for key in ("p50_us", "p99_us", "io_errors", "wrong_answers")}
    result["write_throughs"] = count_write_throughs(cluster) - initial_count
    for action in ACTIONS:
        maxima = [window["max_us"] for window, window_action in zip(report["windows"], actions)
                  if window_action == action]
        result[f"max_us_{action}"] = {"median": statistics.median(maxima), "worst": max(maxima)}
    return result


def main() -> None:
    arguments = parse_arguments()
    options = ClusterOptions(controllers=8, cache_size=arguments.cache_size, pool_capacity="8G",
                             etcd_members=None, slices=arguments.slices)
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), options) as cluster:
        cluster.wait_for_health()
        cluster.run_command("balancer", "pause")
        print(json.dumps(measure_moves(cluster, arguments)))


if __name__ == "__main__":
    main()
