"""Checks P5 from the controllers' counters: after the start, after a crash and after a rejoin."""

import argparse
import contextlib
import json
import statistics
import sys
import time
from pathlib import Path

from fault_campaign.load import Load, LoadOptions
from harness import Cluster, ClusterOptions

PROMISE_SECONDS = 30
WINDOW_SECONDS = 5
MAX_RATIO = 1.25
# Keys of `symblock bench`. No placement balances the last two on 6 controllers.
SKEWS = {
    "one-volume": "volumes = 12\nvolume_zipf_exponent = 3.0\nwrite_fraction = 0.5\n"
                  "hot_access_fraction = 0.9\nhot_data_fraction = 0.05",
    "hot-reads": 'volumes = 40\nwrite_fraction = 0.05\nhot_spot_fraction = 0.9\n'
                 'hot_spot_size = "64K"',
    "log-and-hot-spot": 'volumes = 40\nlog_fraction = 0.45\nlog_size = "256K"\n'
                        'log_write_size = "16K"\nhot_spot_fraction = 0.4\nmin_request_size = 512',
    "small-appends": 'volumes = 40\nlog_fraction = 0.25\nlog_size = "32M"\nlog_write_size = 512',
    "four-hot-blocks": 'volumes = 40\nhot_spot_fraction = 0.9\nhot_spot_size = "16K"',
    "eight-hot-blocks": 'volumes = 40\nhot_spot_fraction = 0.9\nhot_spot_size = "32K"',
}
DEFAULT_CLUSTER = ClusterOptions(controllers=6, shards=2, cache_size="128M", slices=256)


def count_host_operations(cluster: Cluster) -> dict[str, int]:
    return {node["name"]: node["host_ops_total"] for node in cluster.run_query("controller", "list")
            if node["state"] != "down"}


def measure_window(cluster: Cluster) -> dict[str, int]:
    """Returns each live controller's host operations in the window that P5 first covers."""
    time.sleep(PROMISE_SECONDS)
    first_counts = count_host_operations(cluster)
    time.sleep(WINDOW_SECONDS)
    return {name: count - first_counts[name]
            for name, count in count_host_operations(cluster).items()}


def measure_phases(cluster: Cluster) -> dict[str, dict[str, int]]:
    windows = {"start": measure_window(cluster)}
    victim = cluster.run_query("balancer", "status")["controller"]
    cluster.destroy_nodes(victim)
    windows["crash"] = measure_window(cluster)
    cluster.start_node(victim)
    windows["rejoin"] = measure_window(cluster)
    return windows


def main() -> int:
    parser = argparse.ArgumentParser(prog="promise_check.balance", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new directory for data and logs")
    parser.add_argument("--skew", choices=SKEWS, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=40000, help="requests per second")
    DEFAULT_CLUSTER.add_arguments(parser)
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} exists; the check erases its cluster's data")
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(arguments.dir,
                                              ClusterOptions.read_arguments(arguments)))
        path = cluster.directory / "skew.toml"
        path.write_text(f'hosts = 8\ndata_size = "96M"\n{SKEWS[arguments.skew]}\n')
        load = Load(cluster, "load", LoadOptions(str(path), "library", arguments.rate),
                    [f"--seed={arguments.seed}", "--threads=1"])
        stack.callback(load.kill)
        load.wait_for_traffic()
        windows = measure_phases(cluster)
        load.interrupt()
        result = load.collect_result()
    ratios = {phase: round(max(counts.values()) / statistics.mean(counts.values()), 3)
              for phase, counts in windows.items()}
    print(json.dumps({"ratios": ratios, "windows": windows, "load": result}))
    has_load_failed = result["exit_status"] != 0 or bool(result["violations"])
    return int(has_load_failed or max(ratios.values()) > MAX_RATIO)


if __name__ == "__main__":
    sys.exit(main())
