"""Runs rounds of faults and summarizes their effect on the loads."""

import contextlib
import dataclasses
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from typing import Any

from fault_campaign.faults import FAULT_KINDS, choose_victims
from fault_campaign.load import Load, LoadExitError, LoadOptions
from fault_campaign.slice_mover import SliceMover, create_hot_spot_load
from fault_campaign.target import STATUS_DELAY_SECONDS, NodeExitError, Target
from harness import CommandError
from harness.bench import format_flush_options

MAX_OVERLAP_COUNT = 3


@dataclasses.dataclass(frozen=True)
class CampaignOptions:
    seed: int
    fault_count: int
    kinds: list[str]
    allows_overlap: bool
    moves_slices: bool
    min_hold_seconds: float
    max_hold_seconds: float
    loads: list[LoadOptions]
    bench_arguments: list[str]


@dataclasses.dataclass
class Round:
    """Faults that are injected into a healthy cluster, until it is healthy again."""

    faults: list[tuple[str, list[str]]]  # The kind and the victims.
    hold_seconds: list[float]  # After each injection.
    start_ns: int = 0
    repair_ns: int = 0
    end_ns: int = 0


class Campaign:
    def __init__(self, target: Target, options: CampaignOptions) -> None:
        self.target = target
        self.options = options
        self.generator = random.Random(options.seed)
        self.kinds = self.generate_kinds()
        self.loads: list[Load] = []
        self.rounds: list[Round] = []

    def generate_kinds(self) -> Iterator[str]:
        """Shuffles the kinds again and again, so that each occurs equally often."""
        while True:
            yield from self.generator.sample(self.options.kinds, len(self.options.kinds))

    def run(self) -> dict[str, Any]:
        """Returns the report, whose list of failures is empty if the campaign passed."""
        mover = SliceMover(self.target, self.options.seed)
        load_options = list(self.options.loads)
        with contextlib.ExitStack() as stack:
            if self.options.moves_slices:
                load_options.append(create_hot_spot_load(self.target.directory))
                mover.start()
                stack.callback(mover.stop)
            for index, options in enumerate(load_options):
                arguments = [f"--seed={self.options.seed + index}",
                             *format_flush_options(options.workload),
                             *self.options.bench_arguments]
                self.loads.append(Load(self.target, f"load-{index + 1}", options, arguments))
                stack.callback(self.loads[-1].kill)
            failures = self.inject_faults()
            for load in self.loads:
                load.interrupt()
            results = [load.collect_result() for load in self.loads]
        for load, result in zip(self.loads, results):
            failures += [f"{load.name}: {entry['message']}" for entry in result["violations"]]
            if result["exit_status"] != 0:
                failures.append(f"{load.name} failed; see {load.progress_path}")
        rounds = [self.describe_round(fault_round) for fault_round in self.rounds]
        return {"seed": self.options.seed, "failures": failures,
                "fault_count": self.count_faults(), "kinds": summarize_kinds(rounds),
                "slice_changes": mover.counts if self.options.moves_slices else None,
                "loads": results, "rounds": rounds}

    def count_faults(self) -> int:
        return sum(len(fault_round.faults) for fault_round in self.rounds)

    def inject_faults(self) -> list[str]:
        """Stops at the first failure, and returns it."""
        try:
            for load in self.loads:
                load.wait_for_traffic()
            while self.count_faults() < self.options.fault_count:
                self.run_round(self.plan_round())
                for load in self.loads:
                    load.check_running()
        except (CommandError, LoadExitError, NodeExitError, ProcessLookupError, TimeoutError,
                subprocess.TimeoutExpired) as error:
            status = self.target.run_command("status", expected_status=None)
            return [f"after {self.count_faults()} faults: {error}\n{status.stdout}{status.stderr}"]
        return []

    def plan_round(self) -> Round:
        """No node is the victim of two faults, and at most one fault destroys a copy."""
        fault_round = Round([], [])
        count = self.generator.randint(2, MAX_OVERLAP_COUNT) if self.options.allows_overlap else 1
        for _ in range(count):
            kind = next(self.kinds)
            victims = choose_victims(self.target, FAULT_KINDS[kind], self.generator)
            hold_seconds = self.generator.uniform(self.options.min_hold_seconds,
                                                  self.options.max_hold_seconds)
            if all(FAULT_KINDS[kind].can_overlap(FAULT_KINDS[other])
                   and set(victims).isdisjoint(other_victims)
                   for other, other_victims in fault_round.faults):
                fault_round.faults.append((kind, victims))
                fault_round.hold_seconds.append(hold_seconds)
        return fault_round

    def run_round(self, fault_round: Round) -> None:
        self.rounds.append(fault_round)
        fault_round.start_ns = time.monotonic_ns()
        try:
            for kind, victims in fault_round.faults:
                if prepare := FAULT_KINDS[kind].prepare:
                    prepare(self.target, victims)
            with contextlib.ExitStack() as stack:
                for (kind, victims), seconds in zip(fault_round.faults, fault_round.hold_seconds):
                    print(f"{time.strftime('%T')} round {len(self.rounds)}: {kind} of "
                          f"{', '.join(victims)}, then {seconds:.2f} s", file=sys.stderr)
                    stack.enter_context(FAULT_KINDS[kind].inject(self.target, victims))
                    time.sleep(seconds)
            fault_round.repair_ns = time.monotonic_ns()
            self.target.wait_for_recovery()
        finally:
            fault_round.end_ns = time.monotonic_ns()
        # No window of a load's report belongs to two rounds.
        time.sleep(STATUS_DELAY_SECONDS)

    def describe_round(self, fault_round: Round) -> dict[str, Any]:
        windows = [window for load in self.loads
                   for window in load.get_windows(fault_round.start_ns, fault_round.end_ns)]
        recovery_ns = fault_round.end_ns - fault_round.repair_ns
        return {"faults": [{"kind": kind, "victims": victims, "hold_seconds": round(seconds, 3)}
                           for (kind, victims), seconds
                           in zip(fault_round.faults, fault_round.hold_seconds)],
                "recovery_seconds": round(recovery_ns / 1e9, 1) if fault_round.repair_ns else None,
                "io_errors": sum(window["io_errors"] for window in windows),
                "longest_stall_us": max((window["longest_stall_us"] for window in windows),
                                        default=0)}


def summarize_kinds(rounds: list[dict[str, Any]]) -> dict[str, dict[str, int]]:
    """A round of overlapping faults counts for each of their kinds."""
    summary = {}
    for kind in FAULT_KINDS:
        matches = [entry for entry in rounds for fault in entry["faults"] if fault["kind"] == kind]
        if matches:
            summary[kind] = {
                "count": len(matches),
                "io_errors": sum(entry["io_errors"] for entry in matches),
                "longest_stall_us": max(entry["longest_stall_us"] for entry in matches)}
    return summary
