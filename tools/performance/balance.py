"""Measures the balance of workloads in 5 s windows, one after another on one cluster.

Usage: PYTHONPATH=tools python3 -m performance.balance --rate 20000 --cases log narrow-64k
Prints one JSON line per case.
"""

import argparse
import contextlib
import json
import tempfile
import threading
import time
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from harness.bench import run_observed_bench
from harness.cluster import Cluster, ClusterOptions

# A workload and its overridden keys.
CASES = {
    "uniform": ("uniform",),
    "vireo": ("vireo",),
    "vireo-sustained": ("vireo-sustained",),
    "mixed": ("mixed",),
    "log": ("log-hot-spot",),
    "log-8k": ("log-hot-spot", 'log_write_size="8K"'),
    "log-64k": ("log-hot-spot", 'log_write_size="64K"'),
    "narrow-1m": ("narrow-hot-spot",),
    "narrow-256k": ("narrow-hot-spot", 'hot_spot_size="256K"'),
    "narrow-64k": ("narrow-hot-spot", 'hot_spot_size="64K"'),
}
METRICS = ("host_ops", "busy_time")
COUNTERS = ("swaps_total", "moves_total", "splits_total", "merges_total")
TARGET_SECONDS = 10
PROMISE_SECONDS = 30
ETCD_PAUSE_SECONDS = 0.22
ETCD_RUN_SECONDS = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--controllers", type=int, default=8)
    parser.add_argument("--shards", type=int, default=1, help="per controller")
    parser.add_argument("--cache-size", default="512M", help="per controller")
    parser.add_argument("--pool-capacity", default="8G", help="per pool node")
    parser.add_argument("--failure-timeout", help="as for `symblock up`")
    parser.add_argument("--hosts", type=int, default=64)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--rate", type=int, help="requests per second; saturation by default")
    parser.add_argument("--duration", type=int, default=45, help="in seconds")
    parser.add_argument("--jump", type=int, default=0, help="the hot spot's interval in seconds")
    parser.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE")
    parser.add_argument("--paused", action="store_true", help="pause the balancer")
    parser.add_argument("--nbd", action="store_true", help="use the controllers' NBD ports")
    parser.add_argument("--kill-at", type=int, metavar="SECONDS",
                        help="kill the controller that runs the balancer, in every case")
    parser.add_argument("--slow-etcd", action="store_true",
                        help="pause etcd for 220 ms of every 240 during the traffic")
    parser.add_argument("--windows", action="store_true", help="also print every window")
    return parser.parse_args()


def list_bench_arguments(cluster: Cluster, case: str, arguments: argparse.Namespace) -> list[Any]:
    workload, *settings = CASES[case]
    if workload == "narrow-hot-spot":
        settings.append(f'hot_spot_jump_interval="{arguments.jump}s"')
    command = ["--workload", workload, "--warmup", 0, "--duration", arguments.duration,
               "--hosts", arguments.hosts, "--threads", arguments.threads]
    for setting in settings + arguments.set:
        command += ["--set", setting]
    if arguments.rate:
        command += ["--rate", arguments.rate]
    if arguments.nbd:
        command += ["--nbd", *(node.nbd_uri for node in cluster.get_nodes("controller"))]
    return command


@contextlib.contextmanager
def throttle_etcd(cluster: Cluster, is_enabled: threading.Event) -> Iterator[None]:
    """Lets etcd commit about four map versions per second, once `is_enabled` is set."""
    is_finished = threading.Event()
    [name, *_] = cluster.get_node_names("etcd")

    def pause_repeatedly() -> None:
        while not is_finished.wait(ETCD_RUN_SECONDS):
            if is_enabled.is_set():
                with cluster.pause_node(name):
                    time.sleep(ETCD_PAUSE_SECONDS)

    thread = threading.Thread(target=pause_repeatedly)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def run_bench(cluster: Cluster, case: str, arguments: argparse.Namespace) -> tuple[Any, list[Any]]:
    """Returns the report, and the balancer's status in each second of the traffic."""
    statuses = []
    is_etcd_slow = threading.Event()

    def handle_second(window: Any) -> None:
        if arguments.slow_etcd:
            is_etcd_slow.set()
        statuses.append(cluster.run_query("balancer", "status"))
        if len(statuses) == arguments.kill_at:
            cluster.kill_nodes(statuses[-1]["controller"])

    command = list_bench_arguments(cluster, case, arguments)
    with throttle_etcd(cluster, is_etcd_slow):
        return run_observed_bench(cluster, command, handle_second), statuses


def find_worst_ratios(windows: list[Any], delay: int, arguments: argparse.Namespace) -> Any:
    """Covers the windows that start at least `delay` seconds after the newest change of skew."""
    def get_age(start: int) -> int:
        age = start % arguments.jump if arguments.jump else start
        is_killed = arguments.kill_at is not None and start + 5 > arguments.kill_at
        return int(min(age, start - arguments.kill_at) if is_killed else age)

    selected = [window for window in windows if get_age(window["start_seconds"]) >= delay]
    return [max((window[metric] or 0 for window in selected), default=None) for metric in METRICS]


def count_decisions(statuses: list[Any]) -> dict[str, int]:
    """The counters start again when another controller takes over."""
    return {counter.removesuffix("_total"):
            sum(max(last[counter] - first[counter], 0) for first, last in pairwise(statuses)
                if first["controller"] == last["controller"])
            for counter in COUNTERS}


def measure_case(cluster: Cluster, case: str, arguments: argparse.Namespace) -> Any:
    report, statuses = run_bench(cluster, case, arguments)
    windows = report["balance"]["windows"]
    late_rates = [window["ops_per_second"] for window in report["windows"][TARGET_SECONDS:]]
    result = {
        "case": case,
        "ratios_after_10s": find_worst_ratios(windows, TARGET_SECONDS, arguments),
        "ratios_after_30s": find_worst_ratios(windows, PROMISE_SECONDS, arguments),
        "ops_per_second_after_10s": round(sum(late_rates) / max(len(late_rates), 1)),
        "decisions": count_decisions(statuses),
        "decisions_after_30s": count_decisions(statuses[PROMISE_SECONDS:]),
        "max_slice_count": max(status["slice_count"] for status in statuses),
        "log_p50_p99_us": [report["log_writes"][key] for key in ("p50_us", "p99_us")],
        **{key: report[key] for key in ("p50_us", "p99_us", "longest_stall_us", "io_errors",
                                        "wrong_answers")},
    }
    if arguments.windows:
        result["windows"] = [[window[metric] for metric in METRICS] for window in windows]
    return result


def main() -> None:
    arguments = parse_arguments()
    options = ClusterOptions(controllers=arguments.controllers, shards=arguments.shards,
                             cache_size=arguments.cache_size, pool_shards=None,
                             pool_capacity=arguments.pool_capacity, slices=None,
                             failure_timeout=arguments.failure_timeout)
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), options) as cluster:
        cluster.wait_for_health()
        if arguments.paused:
            cluster.run_command("balancer", "pause")
        for case in arguments.cases:
            print(json.dumps(measure_case(cluster, case, arguments)), flush=True)
            if arguments.kill_at is not None:
                cluster.start()
                time.sleep(TARGET_SECONDS)


if __name__ == "__main__":
    main()
