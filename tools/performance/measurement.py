"""What the drivers share: the cluster's shape, and runs of `symblock bench` and of the ceiling."""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from fault_campaign.target import Target
from harness import Cluster, ClusterOptions, find_binary
from harness.bench import run_observed_bench

CEILING_SECONDS = 10
ACCESS_PATHS = ["library", "agent", "controller"]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    parser.add_argument("--controllers", type=int, default=8)
    parser.add_argument("--shards", type=int, default=1, help="per controller")
    parser.add_argument("--cache-size", default="1G", help="per controller")
    parser.add_argument("--pool-nodes", type=int, default=3)
    parser.add_argument("--pool-replicas", type=int, help="as for `symblock up`")
    parser.add_argument("--hosts", type=int, default=600)
    parser.add_argument("--threads", type=int, default=8, help="that run the hosts")
    parser.add_argument("--separate-cpus", action="store_true",
                        help="give each of those threads a CPU that no node uses")
    parser.add_argument("--pin-shards", action="store_const", const="true",
                        help="as for `symblock up`")
    return parser


def add_size_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--sizes", type=int, nargs="+", help="in bytes",
                        default=[512, 4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20])
    parser.add_argument("--paths", nargs="+", choices=ACCESS_PATHS, default=ACCESS_PATHS)


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace, destage_age: str | None = None,
                  nvme: str | None = None) -> Iterator[Target]:
    """The pool's files are in $TMPDIR."""
    options = ClusterOptions(controllers=arguments.controllers, shards=arguments.shards,
                             cache_size=arguments.cache_size, pool_shards=None, pool_capacity=None,
                             etcd_members=None, slices=None, destage_age=destage_age,
                             pool_nodes=arguments.pool_nodes, pool_replicas=arguments.pool_replicas,
                             pin_shards=arguments.pin_shards, nvme=nvme)
    cpus = sorted(os.sched_getaffinity(0))
    host_cpu_count = arguments.threads if arguments.separate_cpus else 0
    os.sched_setaffinity(0, cpus[host_cpu_count:])
    try:
        with (tempfile.TemporaryDirectory() as directory,
              Target(Path(directory), options, None) as cluster):
            cluster.host_cpus = cpus[:host_cpu_count]
            yield cluster
    finally:
        os.sched_setaffinity(0, cpus)


def count_evictions(target: Target) -> int:
    """Counts the evictions of running processes, each of which the evicted process logs once."""
    return sum(Path(node.log_path).read_text().count(" has been evicted")
               for node in target.get_nodes())


def sum_server_cpu_seconds(cluster: Cluster) -> float:
    """Of the whole processes of controllers and pool nodes, with their polling."""
    processes = [cluster.find_process(name) for role in ("controller", "pool")
                 for name in cluster.get_node_names(role)]
    return float(sum(sum(process.cpu_times()[:2]) for process in processes if process))


def format_host_options(arguments: argparse.Namespace) -> list[str]:
    return [f"--hosts={arguments.hosts}", f"--threads={arguments.threads}"]


def format_single_volume_options(request_size: str, write_fraction: float) -> list[str]:
    """For one host that sends aligned requests to one volume."""
    return ["--workload=uniform", "--hosts=1", "--volumes=1", "--threads=1",
            f"--set=write_fraction={write_fraction}",
            *(f"--set={key}={request_size}"
              for key in ("min_request_size", "max_request_size", "max_alignment"))]


def run_bench(cluster: Cluster, options: Sequence[object],
              actions: Mapping[int, Callable[[], object]] | None = None) -> Any:
    """Returns the report. Calls actions[N] once N seconds have been measured."""
    seconds = itertools.count(1)

    def handle_second(window: Any) -> None:
        if actions and (action := actions.get(next(seconds))):
            action()

    return run_observed_bench(cluster, options, handle_second)


def run_ceiling(arguments: argparse.Namespace, rate: int, is_polling: bool) -> Any:
    command = [find_binary().with_name("transport_ceiling"),
               arguments.controllers * arguments.shards, arguments.threads, arguments.hosts,
               rate, CEILING_SECONDS, 1, int(is_polling)]
    return json.loads(subprocess.check_output([str(word) for word in command]))


def run_disk_job(directory: Path, direction: str, *options: str) -> Any:
    """Returns fio's result for direction, "read" or "write", with direct I/O in directory."""
    command = ["fio", "--name=disk", "--filename=fio", "--direct=1", "--group_reporting",
               "--output-format=json", *options]
    return json.loads(subprocess.check_output(command, cwd=directory))["jobs"][0][direction]


def plan_crash(cluster: Target, second: int) -> tuple[list[str], dict[int, Callable[[], object]]]:
    """Returns a list that will name the victim, and the actions that destroy that node.

    It is the home of the shared log or, without one, the controller with the most operations.
    """
    def choose_victim() -> str:
        if log_copies := cluster.find_log_copies():
            return log_copies[0]
        nodes = cluster.get_status()["controllers"]
        return str(max(nodes, key=lambda node: int(node["host_ops_total"]))["name"])

    victims: list[str] = []
    return victims, {second - 1: lambda: victims.append(choose_victim()),
                     second: lambda: cluster.destroy_nodes(*victims)}


@contextlib.contextmanager
def pause_repeatedly(cluster: Cluster, name: str, pause_seconds: float,
                     run_seconds: float) -> Iterator[None]:
    stop_event = threading.Event()

    def run_cycles() -> None:
        while not stop_event.is_set():
            with cluster.pause_node(name):
                stop_event.wait(pause_seconds)
            stop_event.wait(run_seconds)

    thread = threading.Thread(target=run_cycles)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def select_fields(report: Any, *names: str) -> dict[str, Any]:
    return {name: report[name] for name in names}


def print_json(value: object) -> None:
    print(json.dumps(value, separators=(",", ":")), flush=True)
