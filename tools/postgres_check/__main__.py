"""Checks that PostgreSQL on ext4 keeps every committed transaction through losses of caches."""

import argparse
import json
import os
import random
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, ClusterOptions, CommandError
from postgres_check.losses import run_loss
from postgres_check.programs import CheckFailure
from postgres_check.steps import DatabaseHost

DEFAULT_CLUSTER = ClusterOptions(controllers=4, pool_capacity="2G", destage_age="10s")
SYNC_INTERVAL_SECONDS = 0.005


def run_losses(arguments: argparse.Namespace) -> None:
    generator = random.Random(arguments.seed)
    cache_counts = [arguments.controllers, 2] * arguments.losses
    generator.shuffle(cache_counts)
    with Cluster(arguments.dir, ClusterOptions.read_arguments(arguments)) as cluster:
        host = DatabaseHost(cluster.config_path, arguments.volume, cluster.directory / "database")
        host.create_database(arguments.policy)
        cluster.wait_for_destage()
        for cache_count in cache_counts:
            summary = run_loss(cluster, host, cache_count, arguments.max_load_seconds, generator)
            print(json.dumps(summary), flush=True)


def make_host(arguments: argparse.Namespace) -> DatabaseHost:
    return DatabaseHost(arguments.config, arguments.volume, arguments.dir)


def create_database(arguments: argparse.Namespace) -> None:
    make_host(arguments).create_database(arguments.policy)


def run_load(arguments: argparse.Namespace) -> None:
    host = make_host(arguments)
    with host.run_load() as pgbench:
        print("pgbench is committing", flush=True)
        deadline = time.monotonic() + arguments.seconds
        while pgbench.poll() is None and time.monotonic() < deadline:
            host.sync_committed_ids()
            time.sleep(SYNC_INTERVAL_SECONDS)
    print(json.dumps({"committed_transactions": len(host.read_committed_ids())}))


def verify_database(arguments: argparse.Namespace) -> None:
    print(json.dumps({"verified_transactions": make_host(arguments).verify_database()}))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="postgres_check", description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    def add_command(name: str, function: Callable[[argparse.Namespace], None],
                    description: str) -> argparse.ArgumentParser:
        command = subparsers.add_parser(name, help=description, description=description,
                                        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(function=function)
        command.add_argument("--dir", type=Path, required=True,
                             help="for the logs and the record of commits; new for run and create")
        command.add_argument("--volume", default="postgres-check", help="the volume's name")
        return command

    run = add_command("run", run_losses, "run all steps and the losses on a new local cluster")
    create = add_command("create", create_database, "create a volume with a database")
    load = add_command("load", run_load, "run pgbench, then disconnect without a shutdown")
    verify = add_command("verify", verify_database, "check the file system and the database")
    for command in (create, load, verify):
        command.add_argument("--config", type=Path, required=True, help="the cluster's client file")
    for command in (run, create):
        command.add_argument("--policy", default="write-back", help="the volume's policy")
    load.add_argument("--seconds", type=float, default=60, help="unless pgbench fails earlier")
    run.add_argument("--losses", type=int, default=20, help="of every cache, and as many of two")
    run.add_argument("--max-load-seconds", type=float, default=15, help="before each loss")
    run.add_argument("--seed", type=int, default=1, help="of the losses' order, times and nodes")
    DEFAULT_CLUSTER.add_arguments(run)
    arguments = parser.parse_args()
    if arguments.function in (run_losses, create_database):
        if arguments.dir.exists():
            parser.error(f"--dir {arguments.dir} exists; expected a new directory")
    elif not make_host(arguments).get_log_path("pgbench").exists():
        parser.error(f"--dir {arguments.dir} is not a directory of the create command")
    if arguments.function is run_losses and (
            arguments.losses < 1 or arguments.controllers < 2 or arguments.max_load_seconds < 0):
        parser.error("expected --losses >= 1, --controllers >= 2 and --max-load-seconds >= 0")
    if os.geteuid() != 0:
        parser.error("loop devices and mounts need root")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        arguments.function(arguments)
    except (CheckFailure, CommandError, TimeoutError) as error:
        print(f"FAILURE: {error}", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
