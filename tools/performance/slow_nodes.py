"""Measures each second's p99 while one node is slow, and counts the cluster's verdicts.

Each pattern runs on a new cluster, and prints one line of JSON. The pattern "none" slows no node,
so every verdict is false, and the exit status is then 1. Unknown options go to `symblock bench`.

Usage: PYTHONPATH=tools python3 -m performance.slow_nodes --rate 100000
"""

import argparse
import contextlib
import datetime
import re
import sys
import tomllib
from pathlib import Path
from typing import Any

from fault_campaign.network import enter_network_namespace
from fault_campaign.target import Target
from harness.bench import run_observed_bench
from performance.measurement import (create_parser, format_host_options, pause_repeatedly,
                                     print_json, select_fields, start_cluster)
from performance.packet_loss import set_packet_loss

DEFAULT_PATTERNS = ["controller-5:50:50", "controller-1:80:20", "controller-5:150:1850",
                    "pool-2:80:20"]


def list_verdicts(cluster: Target) -> list[str]:
    return sorted(line for node in cluster.get_nodes() if node.role in ("controller", "pool")
                  for line in Path(node.log_path).read_text().splitlines()
                  if re.search(r" (evicted|draining|resuming) \S+, wh", line))


def get_port_range(cluster: Target, name: str) -> str:
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    [node] = [node for node in config["controller"] + config["pool"] if node["name"] == name]
    return f"{node['port']}-{node['port'] + node['shards']}"


def measure_pattern(cluster: Target, pattern: str, arguments: argparse.Namespace,
                    bench_options: list[str]) -> dict[str, Any]:
    windows = []

    def handle_second(window: Any) -> None:
        windows.append(window)
        if len(windows) == arguments.healthy_seconds and pattern != "none":
            print(f"{datetime.datetime.now()} start of {pattern}", file=sys.stderr)
            if pattern.endswith("%"):
                name, percent = pattern[:-1].split(":")
                set_packet_loss(float(percent), f"th sport {get_port_range(cluster, name)}")
            else:
                name, pause_ms, run_ms = pattern.split(":")
                stack.enter_context(
                    pause_repeatedly(cluster, name, int(pause_ms) / 1000, int(run_ms) / 1000))

    with contextlib.ExitStack() as stack:
        report = run_observed_bench(
            cluster, [f"--workload={arguments.workload}", f"--duration={arguments.duration}",
                      *format_host_options(arguments), *bench_options], handle_second)
    return {"pattern": pattern, "verdicts": list_verdicts(cluster),
            **{field: [round(window[field]) for window in windows]
               for field in ("p99_us", "longest_stall_us")},
            **select_fields(report, "ops_per_second", "io_errors", "steal_fraction")}


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--patterns", nargs="+", default=DEFAULT_PATTERNS, metavar="PATTERN",
                        help="NODE:PAUSE_MS:RUN_MS, or NODE:PERCENT%% to lose packets from the "
                        "node's ports, which needs root")
    parser.add_argument("--workload", default="vireo")
    parser.add_argument("--duration", type=int, default=20, help="per pattern, in seconds")
    parser.add_argument("--healthy-seconds", type=int, default=8, help="before the first pause")
    arguments, bench_options = parser.parse_known_args()
    has_false_verdict = False
    for pattern in arguments.patterns:
        if any(other.endswith("%") for other in arguments.patterns):
            enter_network_namespace()
        with start_cluster(arguments) as cluster:
            result = measure_pattern(cluster, pattern, arguments, bench_options)
        print_json(result)
        has_false_verdict |= pattern == "none" and bool(result["verdicts"])
    return int(has_false_verdict)


if __name__ == "__main__":
    sys.exit(main())
