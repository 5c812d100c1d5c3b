"""Runs one machine's part of a scenario of docs/scaling.md, or analyzes the output of all."""

import argparse
import ipaddress
import json
import signal
import subprocess
import sys
from pathlib import Path

from harness import CommandError
from scale_check.analysis import analyze_run
from scale_check.configuration import Keys, Topology, create_keys
from scale_check.machine import Machine
from scale_check.scenarios import SCENARIOS


def parse_address(text: str) -> str:
    return str(ipaddress.IPv4Address(text))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scale_check", description=__doc__, allow_abbrev=False)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("create-keys", help="write the key file that all machines need"
                        ).add_argument("key_file", type=Path)
    commands.add_parser("analyze", help="print a run's figures as JSON").add_argument(
        "output_dir", type=Path, help="contains machine-INDEX of every machine")
    add = commands.add_parser("run", help="run this machine's part of a scenario").add_argument
    add("scenario", choices=SCENARIOS)
    add("--index", type=int, required=True,
        help="this machine's index in the addresses of --etcd, --storage and --hosts, from 0")
    for role in ("etcd", "storage", "hosts"):
        add(f"--{role}", type=parse_address, nargs="+", required=True, metavar="ADDRESS",
            help="IPv4 addresses, in the same order on every machine")
    add("--key-file", type=Path, required=True, help="the file from create-keys")
    add("--data-dir", type=Path, required=True,
        help="gets the subdirectory machine-INDEX for data, which is deleted at exit")
    add("--output-dir", type=Path, required=True,
        help="gets the subdirectory machine-INDEX for logs and results")
    return parser.parse_args()


def run_machine(arguments: argparse.Namespace) -> None:
    scenario = SCENARIOS[arguments.scenario]
    topology = Topology(arguments.etcd, arguments.storage, arguments.hosts)
    if (len(topology.storage), len(topology.hosts)) != (scenario.storage_count,
                                                        scenario.host_count):
        raise ValueError(f"{arguments.scenario} needs {scenario.storage_count} addresses in "
                         f"--storage and {scenario.host_count} in --hosts, got "
                         f"{len(topology.storage)} and {len(topology.hosts)}")
    machine_count = len(topology.get_addresses())
    if not 0 <= arguments.index < machine_count:
        raise ValueError(f"--index must be from 0 to {machine_count - 1}, got {arguments.index}")
    keys = Keys(**json.loads(arguments.key_file.read_text()))
    # SystemExit runs the cleanup, which kills the nodes and deletes the nftables rules.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    Machine(arguments.index, scenario, topology, keys, arguments.data_dir,
            arguments.output_dir).run()


def main() -> int:
    arguments = parse_arguments()
    try:
        if arguments.command == "create-keys":
            create_keys(arguments.key_file)
        elif arguments.command == "run":
            run_machine(arguments)
        else:
            report = analyze_run(arguments.output_dir)
            print(json.dumps(report))
            return int(bool(report["failed_host_count"] or report["missing_power_loss_count"]))
    except (CommandError, OSError, ValueError, subprocess.SubprocessError) as error:
        print(f"scale_check: {error}", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
