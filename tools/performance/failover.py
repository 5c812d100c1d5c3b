"""Measures the stall and the return of redundancy after faults, at a fraction of saturation.

Prints one line of JSON for the saturation run, one for each fault, and one for the whole load, with
the longest stall of each kind of fault.
Usage, as root: PYTHONPATH=tools python3 -m performance.failover --dir /var/tmp/failover
"""

import argparse
import contextlib
import dataclasses
import datetime
import json
import random
import shlex
import signal
import statistics
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from fault_campaign.faults import FAULT_KINDS, choose_victims
from fault_campaign.load import PREFILL_TIMEOUT_SECONDS, Load, LoadOptions
from fault_campaign.network import Network
from fault_campaign.target import Target
from harness import ClusterOptions, wait_until
from harness.bench import format_flush_options
from performance.measurement import count_evictions, print_json

DEFAULT_KINDS = ["controller_crash", "controller_pause", "controller_crash", "controller_cutoff",
                 "controller_and_etcd_leader_crash"]
# The load before a fault is the reference for its stall and its throughput.
BASELINE_SECONDS = 3
# Faults that evict no controller are held for this long.
HOLD_SECONDS = 5
# The next fault waits until every controller has this fraction of the mean host operations.
MIN_LOAD_FRACTION = 0.85
BALANCE_TIMEOUT_SECONDS = 30
LOG_OFFSETS = range(0, 1 << 20, 1 << 18)
PLAIN_CLASSES = ("reads", "writes", "log_writes")


@dataclasses.dataclass
class Fault:
    kind: str
    victims: list[str]
    log_role: str  # Of the first victim: "home", "mirror", "any", or "none" for other nodes.
    used_bytes: int = 0  # Of the first victim's cache: dirty blocks, as home and as mirror.
    synced_bytes: int = 0
    eviction_count: int = 0  # Of running processes. A paused or cut off victim is one.
    # Of the machine, from the fault until its repair.
    steal_fraction: float = 0
    disk_write_ms: float = 0
    injection_ns: int = 0
    redundancy_ns: int = 0
    repair_ns: int = 0
    end_ns: int = 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a new directory on a disk, for data and logs")
    add("--kinds", nargs="+", choices=FAULT_KINDS, default=DEFAULT_KINDS, metavar="KIND",
        help="the kinds of fault, which take turns")
    add("--workload", default="vireo",
        help="during the faults; unless it has flushes, half of its volumes get one per second")
    add("--faults", type=int, default=20, help="the number of faults")
    add("--controllers", type=int, default=8)
    add("--cache-size", default="4G", help="per controller")
    add("--pool-capacity", default="20G", help="per pool node")
    add("--saturation-seconds", type=int, default=30,
        help="0 omits that run and its data, which fills the caches, and needs --rate")
    add("--load-fraction", type=float, default=0.7, help="of the measured saturation")
    add("--rate", type=int, help="the offered ops/s, instead of --load-fraction")
    add("--bench-arguments", type=shlex.split, default="--threads 8", help="added to both runs")
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} exists; the benchmark erases its cluster's data")
    if not arguments.saturation_seconds and not arguments.rate:
        parser.error("--saturation-seconds 0 needs --rate")
    return arguments


def measure_saturation(target: Target, arguments: argparse.Namespace) -> int:
    """Leaves its data in half of each cache, so that the next run's data fills the caches."""
    eviction_count = count_evictions(target)
    report = json.loads(target.run_command(
        "bench", "--workload=vireo", f"--duration={arguments.saturation_seconds}", "--json",
        f"--keep={target.directory / 'saturation.state'}", *arguments.bench_arguments,
        timeout_seconds=PREFILL_TIMEOUT_SECONDS + arguments.saturation_seconds).stdout)
    fields = ("duration_seconds", "ops_per_second", "steal_fraction", "io_errors", "wrong_answers")
    print_json({"phase": "saturation", **{field: report[field] for field in fields},
                "evictions": count_evictions(target) - eviction_count})
    return int(report["ops_per_second"])


def wait_for_balance(target: Target) -> None:
    def count_operations() -> list[int]:
        return [node["host_ops_total"] for node in target.get_status()["controllers"]]

    def is_balanced() -> bool:
        first_counts = count_operations()
        time.sleep(1)
        counts = [last - first for first, last in zip(first_counts, count_operations())]
        return min(counts) >= MIN_LOAD_FRACTION * statistics.mean(counts)

    try:
        wait_until(is_balanced, "an even load on the controllers", BALANCE_TIMEOUT_SECONDS)
    except TimeoutError as error:
        print(f"failover: {error}; continuing", file=sys.stderr)


def plan_fault(target: Target, kind: str, index: int) -> Fault:
    """The victims are a home of the log, a mirror of it and any controller, in turn.

    The balancer splits the log, so each is the candidate with the most dirty data.
    """
    victims = choose_victims(target, FAULT_KINDS[kind], random.Random(index))
    if FAULT_KINDS[kind].selectors[0] != "controller":
        return Fault(kind, victims, "none")
    log_copies = [target.find_log_copies(offset) for offset in LOG_OFFSETS]
    role = ("home", "mirror", "any")[index % 3] if all(log_copies) else "any"
    used_bytes = {node["name"]: node["used_bytes"] for node in target.get_status()["controllers"]}
    names = list(used_bytes) if role == "any" else [copies[index % 3] for copies in log_copies]
    victims[0] = max(set(names) - set(victims[1:]), key=used_bytes.__getitem__)
    return Fault(kind, victims, role)


def run_fault(target: Target, fault: Fault) -> None:
    kind = FAULT_KINDS[fault.kind]
    if kind.prepare:
        kind.prepare(target, fault.victims)
    before = {node["name"]: node for node in target.get_status()["controllers"]}
    name = fault.victims[0]
    fault.used_bytes = before[name]["used_bytes"] if name in before else 0
    time.sleep(BASELINE_SECONDS)

    def get_redundant_status() -> Any:
        status = target.try_get_status()
        if not status or all(node["state"] != "down" for node in status["controllers"]):
            return None
        slices = status["slices"]
        return None if slices["unmirrored"] or slices["without_home"] else status

    print(f"{datetime.datetime.now()} {fault.kind} of {', '.join(fault.victims)}", file=sys.stderr)
    eviction_count = count_evictions(target)
    psutil.cpu_times_percent()
    first_disk = psutil.disk_io_counters()
    fault.injection_ns = time.monotonic_ns()
    with kind.inject(target, fault.victims):
        if name in before:
            status: Any = wait_until(get_redundant_status, f"redundancy without {name}")
            fault.redundancy_ns = time.monotonic_ns()
            fault.synced_bytes = sum(
                node["synced_bytes_total"] - before[node["name"]]["synced_bytes_total"]
                for node in status["controllers"] if node["state"] == "up")
        # The load's windows of 1 s separate the fault from its repair.
        time.sleep(2 if name in before else HOLD_SECONDS)
        fault.repair_ns = time.monotonic_ns()
        fault.steal_fraction = psutil.cpu_times_percent().steal / 100
        last_disk = psutil.disk_io_counters()
        fault.disk_write_ms = ((last_disk.write_time - first_disk.write_time)
                               / max(last_disk.write_count - first_disk.write_count, 1))
    target.wait_for_recovery()
    wait_for_balance(target)
    fault.end_ns = time.monotonic_ns()
    fault.eviction_count = count_evictions(target) - eviction_count


def describe_fault(fault: Fault, load: Load) -> dict[str, Any]:
    def get_max_ms(start_ns: int, end_ns: int, field: str = "longest_stall_us",
                   classes: Sequence[str] = ()) -> int:
        """Of the request classes, or of all requests."""
        windows = load.get_windows(start_ns, end_ns)
        figures = [window[name] for window in windows for name in classes] or windows
        return round(float(max(figure[field] for figure in figures)) / 1000)

    def get_throughput(start_ns: int, end_ns: int) -> float:
        windows = load.get_windows(start_ns, end_ns)
        return float(statistics.mean(window["ops_per_second"] for window in windows))

    baseline = (fault.injection_ns - (BASELINE_SECONDS - 1) * 10**9, fault.injection_ns - 10**9)
    description: dict[str, Any] = {
        "kind": fault.kind, "log_role": fault.log_role, "dirty_mib": fault.used_bytes >> 20,
        "baseline_stall_ms": get_max_ms(*baseline),
        "stall_ms": get_max_ms(fault.injection_ns, fault.repair_ns - 10**9),
        "plain_stall_ms": get_max_ms(fault.injection_ns, fault.repair_ns - 10**9, "max_us",
                                     PLAIN_CLASSES),
        "rejoin_stall_ms": get_max_ms(fault.repair_ns, fault.end_ns),
        "evictions": fault.eviction_count, "steal_fraction": round(fault.steal_fraction, 3),
        "disk_write_ms": round(fault.disk_write_ms, 1)}
    if fault.redundancy_ns:
        duration_ns = fault.redundancy_ns - fault.injection_ns
        throughput = get_throughput(fault.injection_ns, fault.redundancy_ns)
        description.update(redundancy_seconds=round(duration_ns / 1e9, 2),
                           remirror_gb_per_second=round(fault.synced_bytes / duration_ns, 2),
                           p99_ms=get_max_ms(fault.injection_ns, fault.redundancy_ns, "p99_us",
                                             PLAIN_CLASSES),
                           throughput_ratio=round(throughput / get_throughput(*baseline), 2))
    return description


def measure_faults(target: Target, arguments: argparse.Namespace, rate: int) -> int:
    """Returns the load's exit status."""
    target.wait_for_destage()
    options = LoadOptions(arguments.workload, "library", rate, records_history=False)
    load = Load(target, "load", options,
                [*format_flush_options(arguments.workload), *arguments.bench_arguments])
    faults = []
    with contextlib.ExitStack() as stack:
        stack.callback(load.kill)
        load.wait_for_traffic()
        wait_for_balance(target)
        for index in range(arguments.faults):
            round_index, kind_index = divmod(index, len(arguments.kinds))
            faults.append(plan_fault(target, arguments.kinds[kind_index], round_index + kind_index))
            run_fault(target, faults[-1])
            load.check_running()
        load.interrupt()
        exit_status = load.wait_for_report()
    max_stalls: dict[str, int] = {}
    for fault in faults:
        description = describe_fault(fault, load)
        print_json(description)
        max_stalls[fault.kind] = max(max_stalls.get(fault.kind, 0), description["stall_ms"])
    fields = ("offered_rate", "ops_per_second", "steal_fraction", "io_errors", "wrong_answers")
    print_json({"phase": "faults", **{field: load.report[field] for field in fields},
                "max_stall_ms": max_stalls})
    return exit_status


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = ClusterOptions(controllers=arguments.controllers, cache_size=arguments.cache_size,
                             pool_shards=None, pool_capacity=arguments.pool_capacity,
                             etcd_members=3, slices=None)
    needs_network = any(FAULT_KINDS[kind].needs_network for kind in arguments.kinds)
    with Target(arguments.dir, options, Network() if needs_network else None) as target:
        target.identify_nodes()
        saturation = measure_saturation(target, arguments) if arguments.saturation_seconds else 0
        rate = arguments.rate or round(saturation * arguments.load_fraction)
        return measure_faults(target, arguments, rate) if arguments.faults else 0


if __name__ == "__main__":
    sys.exit(main())
