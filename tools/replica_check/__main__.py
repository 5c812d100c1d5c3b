"""Fills new local clusters with three pool replicas, destroys disks and machines under load, and
prints a report as JSON."""

import argparse
import contextlib
import json
import random
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import nbd

from fault_campaign.load import Load, LoadExitError, LoadOptions
from fault_campaign.target import NodeExitError, Target
from harness import ClusterOptions, CommandError
from replica_check.faults import FAULTS, FaultContext
from replica_check.filler import Filler, WrongDataError

DEFAULT_CLUSTER = ClusterOptions(controllers=6, cache_size="32M", pool_nodes=6,
                                 pool_capacity="512M", pool_replicas=3, slices=256)
MIN_MACHINE_COUNT = 5
FAILURES = (CommandError, LoadExitError, NodeExitError, WrongDataError, nbd.Error, OSError,
            subprocess.TimeoutExpired)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="replica_check", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a new directory for data, logs and histories")
    add("--seed", type=int, default=secrets.randbits(32), help="of faults and traffic; random")
    add("--percents", type=int, nargs="+", default=[30, 60, 85], metavar="PERCENT",
        help="the shares of usable_bytes to fill, each in its own cluster")
    add("--kinds", nargs="+", choices=FAULTS, default=list(FAULTS), metavar="KIND",
        help="the faults, in order")
    add("--rate", type=int, default=1000, help="requests per second of the recorded load")
    DEFAULT_CLUSTER.add_arguments(parser)
    arguments = parser.parse_args()
    if not all(1 <= percent <= 100 for percent in arguments.percents):
        parser.error(f"--percents {arguments.percents}: expected 1 to 100")
    if not arguments.controllers == arguments.pool_nodes >= MIN_MACHINE_COUNT:
        parser.error(f"--controllers {arguments.controllers} and --pool-nodes "
                     f"{arguments.pool_nodes}: expected equal counts from {MIN_MACHINE_COUNT} on")
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} exists; the check erases its clusters' data")
    return arguments


def inject_faults(cluster: Target, arguments: argparse.Namespace, report: dict[str, Any]) -> None:
    """Adds to report as it proceeds, and raises one of FAILURES at the first failure."""
    load = Load(cluster, "load", LoadOptions("vireo-durable", "library", arguments.rate),
                [f"--seed={arguments.seed}", "--threads=1", "--hosts=20", "--volumes=100",
                 "--set=flush_interval=1s", "--set=data_cache_ratio=0.1"])
    with contextlib.ExitStack() as stack:
        stack.callback(load.kill)
        load.wait_for_traffic()
        filler = Filler(cluster, arguments.seed)
        status = filler.fill_pool(report["percent"])
        report.update(used_bytes=status["used_bytes"], usable_bytes=status["usable_bytes"])
        generator = random.Random(f"{arguments.seed} {report['percent']}")
        for kind in arguments.kinds:
            print(f"{time.strftime('%T')} {report['percent']}%: {kind}", file=sys.stderr)
            report["faults"].append({"kind": kind})
            FAULTS[kind](FaultContext(cluster, filler, generator, report["faults"][-1]))
            cluster.wait_for_recovery()
            load.check_running()
        load.interrupt()
        report["load"] = result = load.collect_result()
    report["failures"] += [entry["message"] for entry in result["violations"]]
    if result["exit_status"] != 0:
        report["failures"].append(f"the load failed; see {load.progress_path}")
    cluster.stop()
    cluster.start()
    filler.verify_contents()


def check_cluster(arguments: argparse.Namespace, percent: int) -> dict[str, Any]:
    report: dict[str, Any] = {"percent": percent, "faults": [], "failures": []}
    options = ClusterOptions.read_arguments(arguments)
    with Target(arguments.dir / str(percent), options, None) as cluster:
        try:
            inject_faults(cluster, arguments, report)
        except FAILURES as error:
            status = cluster.run_command("status", expected_status=None)
            report["failures"].append(f"{error}\n{status.stdout}{status.stderr}")
    return report


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"Seed {arguments.seed}", file=sys.stderr)
    arguments.dir.mkdir(parents=True)
    try:
        reports = [check_cluster(arguments, percent) for percent in arguments.percents]
    except (CommandError, OSError) as error:
        print(f"replica_check: {error}", file=sys.stderr)
        return 1
    print(json.dumps({"seed": arguments.seed, "clusters": reports}))
    for report in reports:
        for failure in report["failures"]:
            print(f"FAILED at {report['percent']}%: {failure}", file=sys.stderr)
    return 1 if any(report["failures"] for report in reports) else 0


if __name__ == "__main__":
    sys.exit(main())
