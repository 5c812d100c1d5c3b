"""Checks the promises on a new local cluster under faults, and prints a summary as JSON."""

import argparse
import json
import pickle
import signal
import sys
from pathlib import Path

from fault_campaign.network import Network
from fault_campaign.target import Target
from harness import ClusterOptions
from promise_check.checker import Violation
from promise_check.faults import FAULT_KINDS
from promise_check.run import Run, RunOptions
from promise_check.workload import WORKLOADS

DEFAULT_CLUSTER = ClusterOptions(controllers=4, etcd_members=3, slices=64, destage_age="5s")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise_check", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a new directory for data and logs")
    add("--seed", type=int, default=1, help="of the requests and the faults")
    add("--rounds", type=int, default=len(FAULT_KINDS), help="the number of rounds of faults")
    add("--overlap", type=int, default=3, help="the most faults in one round")
    add("--kinds", nargs="+", choices=FAULT_KINDS, default=list(FAULT_KINDS), metavar="KIND",
        help="the kinds of fault; partitions need root")
    add("--rate", type=float, default=400, help="requests per second of each host")
    add("--workload", choices=WORKLOADS, default="mixed", help="the volumes and request sizes")
    add("--queues", type=int, choices=range(1, 129), default=1, metavar="1..128",
        help="of the host that never abandons requests; each has its own sockets")
    DEFAULT_CLUSTER.add_arguments(parser)
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} exists; the check erases its cluster's data")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster_options = ClusterOptions.read_arguments(arguments)
    needs_network = any(FAULT_KINDS[kind].needs_network for kind in arguments.kinds)
    with Target(arguments.dir, cluster_options, Network() if needs_network else None) as target:
        target.identify_nodes()
        run = Run(target, RunOptions(arguments.seed, arguments.rounds, arguments.kinds,
                                     arguments.overlap, arguments.rate, arguments.workload,
                                     arguments.queues))
        try:
            run.record_history()
        except TimeoutError:
            for command in (["status"], ["slice", "list"]):
                print(target.run_command(*command, expected_status=None).stdout, file=sys.stderr)
            raise
    print(json.dumps(run.summarize_run()))
    try:
        run.check_promises()
    except Violation as violation:
        path = arguments.dir / "history.pickle"
        path.write_bytes(pickle.dumps((run.history, run.restrictions, run.losses)))
        print(f"VIOLATION: {violation}\nThe history is in {path}.", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
