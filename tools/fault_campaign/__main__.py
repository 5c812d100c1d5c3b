"""Injects random faults into a new local cluster under load, and prints a report as JSON."""

import argparse
import json
import re
import secrets
import shlex
import signal
import sys
from pathlib import Path

from fault_campaign.campaign import Campaign, CampaignOptions
from fault_campaign.faults import FAULT_KINDS
from fault_campaign.load import LoadOptions
from fault_campaign.network import Network
from fault_campaign.target import NodeExitError, Target
from harness import ClusterOptions, CommandError

DEFAULT_CLUSTER = ClusterOptions(controllers=4, cache_size="256M", pool_capacity="4G",
                                 etcd_members=3, slices=256, destage_age="5s")
DEFAULT_LOADS = ["vireo:library:5000", "mixed:library:200", "vireo:agent:1000", "mixed:agent:100"]
MIN_NODE_COUNT = 3


def parse_load(text: str) -> LoadOptions:
    match = re.fullmatch(r"(.+):(library|agent):([1-9][0-9]*)", text)
    if match is None:
        raise argparse.ArgumentTypeError(f"expected WORKLOAD:library|agent:RATE, not {text!r}")
    return LoadOptions(match[1], match[2], int(match[3]))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fault_campaign", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a new directory for data, logs and histories")
    add("--faults", type=int, default=len(FAULT_KINDS), help="the number of faults")
    add("--seed", type=int, default=secrets.randbits(32), help="of faults and traffic; random")
    add("--kinds", nargs="+", choices=FAULT_KINDS, default=list(FAULT_KINDS), metavar="KIND",
        help="the kinds of fault")
    add("--no-partitions", action="store_true", help="omit the kinds that need root")
    add("--overlap", action="store_true", help="inject up to 3 faults at once")
    add("--moves", action="store_true", help="move, split and merge slices all the time")
    add("--hold", type=float, nargs=2, default=[0.05, 3.0], metavar=("MIN", "MAX"),
        help="the seconds from a fault to its repair")
    add("--loads", type=parse_load, nargs="+", default=DEFAULT_LOADS,
        metavar="WORKLOAD:library|agent:RATE", help="the concurrent loads")
    add("--bench-arguments", type=shlex.split, default="--threads 2", help="added to each load")
    DEFAULT_CLUSTER.add_arguments(parser)
    arguments = parser.parse_args()

    if arguments.loads is DEFAULT_LOADS:
        arguments.loads = [parse_load(text) for text in DEFAULT_LOADS]
    arguments.kinds = [kind for kind in arguments.kinds
                       if not (arguments.no_partitions and FAULT_KINDS[kind].needs_network)]
    if not arguments.kinds:
        parser.error("--no-partitions omits every one of --kinds")
    if not 0 <= arguments.hold[0] <= arguments.hold[1]:
        parser.error(f"--hold {arguments.hold}: expected 0 <= MIN <= MAX")
    for name in ("controllers", "pool_nodes", "etcd_members"):
        if (count := getattr(arguments, name)) < MIN_NODE_COUNT:
            parser.error(f"--{name.replace('_', '-')} {count}: expected at least {MIN_NODE_COUNT}")
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} exists; the campaign erases its cluster's data")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = CampaignOptions(
        seed=arguments.seed, fault_count=arguments.faults, kinds=arguments.kinds,
        allows_overlap=arguments.overlap, moves_slices=arguments.moves,
        min_hold_seconds=arguments.hold[0], max_hold_seconds=arguments.hold[1],
        loads=arguments.loads, bench_arguments=arguments.bench_arguments)
    cluster_options = ClusterOptions.read_arguments(arguments)
    print(f"Seed {options.seed}", file=sys.stderr)
    try:
        needs_network = any(FAULT_KINDS[kind].needs_network for kind in options.kinds)
        target = Target(arguments.dir, cluster_options, Network() if needs_network else None)
        with target:
            target.identify_nodes()
            report = Campaign(target, options).run()
    except (CommandError, NodeExitError, OSError) as error:
        print(f"fault_campaign: {error}", file=sys.stderr)
        return 1
    print(json.dumps(report))
    for failure in report["failures"]:
        print(f"FAILED: {failure}", file=sys.stderr)
    return 1 if report["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
