"""Measures how exactly a volume's limit holds, and how weights divide a saturated controller.

Prints one line of JSON per case. All of them use one cluster.

Usage: PYTHONPATH=tools python3 -m performance.volume_limits --controllers 3 --cache-size 256M
"""

import concurrent.futures
import time
from typing import Any

from harness import Cluster, wait_until
from harness.bench import run_observed_bench
from performance.measurement import (create_parser, format_single_volume_options, print_json,
                                     start_cluster)

DEFAULT_LIMITS = ["1:4096:iops:100", "16:4096:iops:100", "1:4096:iops:20000", "16:4096:iops:20000",
                  "1:1048576:bandwidth:20971520", "16:1048576:bandwidth:20971520"]
DEFAULT_WEIGHTS = ["4K:0:100", "4K:0:300", "4K:1:300", "1M:1:300"]
# The seconds of each run before the measured ones, in which the setting takes effect.
SETTLING_SECONDS = 2


def measure_limit(cluster: Cluster, case: str, duration_seconds: int) -> dict[str, Any]:
    host_count, request_size, kind, limit = case.split(":")
    rates: list[float] = []

    def set_limit(value: str) -> None:
        cluster.run_command("volume", "set", *cluster.get_volume_names(), f"--max-{kind}", value)

    def handle_second(window: Any) -> None:
        if not rates:
            set_limit(limit)
        rates.append(window["ops_per_second"])
        if len(rates) == SETTLING_SECONDS + duration_seconds:
            set_limit("none")

    options = [option for option in format_single_volume_options(request_size, 0.5)
               if not option.startswith("--hosts")]
    run_observed_bench(cluster, [*options, f"--hosts={host_count}", "--set=data_size=64M",
                                 "--queue-depth=64", "--warmup=0",
                                 f"--duration={SETTLING_SECONDS + duration_seconds + 1}"],
                       handle_second)
    expected_rate = int(limit) / (int(request_size) if kind == "bandwidth" else 1)
    ratios = [rate / expected_rate for rate in rates[SETTLING_SECONDS:][:duration_seconds]]
    return {"mean_ratio": round(sum(ratios) / len(ratios), 4), "min_ratio": round(min(ratios), 3),
            "max_ratio": round(max(ratios), 3)}


def measure_weight(cluster: Cluster, case: str, duration_seconds: int) -> dict[str, Any]:
    """Two hosts saturate one volume each. The first volume has the case's weight."""
    request_size, write_fraction, weight = case.split(":")
    options = [*format_single_volume_options(request_size, float(write_fraction)),
               "--set=data_size=32M", "--queue-depth=2048", "--warmup=0",
               f"--duration={2 * SETTLING_SECONDS + duration_seconds}"]
    windows: list[list[tuple[float, float]]] = [[], []]

    def run_host(index: int) -> None:
        run_observed_bench(cluster, options, lambda window: windows[index].append(
            (time.monotonic(), window["ops_per_second"])))

    with concurrent.futures.ThreadPoolExecutor() as executor:
        first_run = executor.submit(run_host, 0)
        cluster.run_command("volume", "set", *wait_until(cluster.get_volume_names, "a volume"),
                            "--weight", weight)
        run_host(1)
        first_run.result()
    start_time = max(series[0][0] for series in windows) + 1
    end_time = min(series[-1][0] for series in windows)
    rates = [[rate for end, rate in series if start_time < end <= end_time] for series in windows]
    weighted_rate, other_rate = (sum(series) / len(series) for series in rates)
    return {"rate_ratio": round(weighted_rate / other_rate, 2),
            "ops_per_second": round(weighted_rate + other_rate)}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--limits", nargs="*", default=DEFAULT_LIMITS,
                        metavar="HOSTS:REQUEST_BYTES:iops|bandwidth:LIMIT")
    parser.add_argument("--weights", nargs="*", default=DEFAULT_WEIGHTS,
                        metavar="REQUEST_SIZE:WRITE_FRACTION:WEIGHT")
    parser.add_argument("--duration", type=int, default=10, help="per case, in seconds")
    arguments = parser.parse_args()
    with start_cluster(arguments) as cluster:
        for case in arguments.limits:
            print_json({"limit": case, **measure_limit(cluster, case, arguments.duration)})
        for case in arguments.weights:
            print_json({"weight": case, **measure_weight(cluster, case, arguments.duration)})


if __name__ == "__main__":
    main()
