"""One run: hosts and operators work while faults are injected, and then data is destroyed."""

import collections
import contextlib
import dataclasses
import errno
import functools
import itertools
import random
import sys
import time
from typing import Any

from fault_campaign.faults import choose_victims
from fault_campaign.slice_mover import SliceMover
from fault_campaign.target import Target
from harness import wait_until
from harness.waiting import DEFAULT_TIMEOUT_SECONDS
from promise_check.checker import Violation, check_history
from promise_check.connections import LibraryConnection, NbdConnection
from promise_check.faults import FAULT_KINDS
from promise_check.history import SECTOR_SIZE, Kind, Loss, Request, Restriction
from promise_check.operators import drain_node, repeat_in_background, restrict_host
from promise_check.recorder import HostProcess, Recorder
from promise_check.workload import create_volumes, generate_scan

LIBRARY_HOST_NAMES = ("host-1", "host-2", "host-3")
MAX_HOLD_SECONDS = 2.5
RECOVERY_PROBABILITY = 0.25


@dataclasses.dataclass(frozen=True)
class RunOptions:
    seed: int
    round_count: int
    kinds: list[str]
    max_overlap_count: int
    rate: float


def log_event(text: str) -> None:
    print(f"{time.monotonic():.3f} ({time.strftime('%T')}) {text}", file=sys.stderr, flush=True)


class Run:
    def __init__(self, target: Target, options: RunOptions) -> None:
        self.target = target
        self.options = options
        self.generator = random.Random(options.seed)
        self.volumes = create_volumes(self.generator)
        self.volume_names = [volume.name for volume in self.volumes]
        self.scan_request_ids = itertools.count(1)
        self.scanner = Recorder("scanner", functools.partial(
            LibraryConnection, target.config_path, self.volume_names))
        self.hosts: list[HostProcess] = []
        self.history: list[Request] = []
        self.restrictions: list[Restriction] = []
        self.mover = SliceMover(target, options.seed)
        self.remaining_kinds: list[str] = []
        self.fault_counts: collections.Counter[str] = collections.Counter()
        self.losses: list[Loss] = []

    def record_history(self) -> None:
        with contextlib.ExitStack() as stack:
            self.start_hosts(stack)
            with contextlib.ExitStack() as operators:
                self.start_operators(operators)
                for _ in range(self.options.round_count):
                    self.run_round()
                for role in ("controller", "pool"):
                    self.check_recovery()
                    self.destroy_copies(role)
            self.check_recovery()
            for host in self.hosts:
                self.history += host.collect_history()
        self.history += self.scanner.history

    def start_hosts(self, stack: contextlib.ExitStack) -> None:
        for volume in self.volumes:
            self.target.create_volume(volume.name, volume.boundaries[-1] * SECTOR_SIZE,
                                      volume.policy)
        recorders = []
        for name in LIBRARY_HOST_NAMES:
            path = self.target.directory / f"{name}.toml"
            self.target.run_command("host", "create", name, "--output", path)
            self.target.run_command("host", "grant", name, *self.volume_names, "--shared")
            recorders.append(Recorder(name, functools.partial(LibraryConnection, path,
                                                              self.volume_names)))
        for name in ("agent", "controller-2"):
            connect = functools.partial(NbdConnection, self.target.get_node(name).nbd_uri,
                                        self.volume_names)
            recorders.append(Recorder(f"nbd-{name}", connect, is_nbd=True))
        for index, recorder in enumerate(recorders, 1):
            self.hosts.append(HostProcess(recorder, self.volumes, self.options.seed, index,
                                          self.options.rate, self.target.directory))
            stack.callback(self.hosts[-1].process.kill)

    def start_operators(self, stack: contextlib.ExitStack) -> None:
        self.mover.start()
        stack.callback(self.mover.stop)
        drain_generator, host_generator = (random.Random(self.generator.random()) for _ in range(2))

        def restrict_first_host() -> None:
            self.restrictions.append(
                restrict_host(self.target, self.hosts[0], self.volume_names, host_generator))

        stack.enter_context(repeat_in_background(
            functools.partial(drain_node, self.target, drain_generator), drain_generator))
        stack.enter_context(repeat_in_background(restrict_first_host, host_generator))

    def plan_round(self) -> dict[str, list[str]]:
        """Returns the victims by kind. A copy of all data survives the round."""
        plan: dict[str, list[str]] = {}
        self.remaining_kinds = self.remaining_kinds or self.generator.sample(
            self.options.kinds, len(self.options.kinds))
        count = self.generator.randint(1, self.options.max_overlap_count)
        for name in [self.remaining_kinds.pop(),
                     *self.generator.choices(self.options.kinds, k=count - 1)]:
            victims = choose_victims(self.target, FAULT_KINDS[name], self.generator)
            if name not in plan and all(
                    FAULT_KINDS[name].can_overlap(FAULT_KINDS[other])
                    and set(victims).isdisjoint(plan[other]) for other in plan):
                plan[name] = victims
        return dict(self.generator.sample(list(plan.items()), len(plan)))

    def run_round(self) -> None:
        plan = self.plan_round()
        # Other rounds interrupt the recovery from the previous one.
        if self.generator.random() < RECOVERY_PROBABILITY or any(
                FAULT_KINDS[name].destroys_data for name in plan):
            self.check_recovery()
        for name, victims in plan.items():
            if prepare := FAULT_KINDS[name].prepare:
                prepare(self.target, victims)
        faults = {name: contextlib.ExitStack() for name in plan}
        for name, victims in plan.items():
            log_event(f"{name} of {', '.join(victims)}")
            faults[name].enter_context(FAULT_KINDS[name].inject(self.target, victims))
            self.fault_counts[name] += 1
            self.hold_state()
        for name in self.generator.sample(list(faults), len(faults)):
            log_event(f"repair of {name}")
            faults[name].close()
            self.hold_state()

    def check_recovery(self) -> None:
        self.target.wait_for_recovery()
        self.scan_volumes("read")

    def hold_state(self) -> None:
        """Favors short times, which end before the cluster has reacted."""
        time.sleep(MAX_HOLD_SECONDS * self.generator.random() ** 2)

    def scan_volumes(self, kind: Kind) -> None:
        def scan_once() -> bool:
            requests = generate_scan(self.volumes, kind, self.scan_request_ids)
            with contextlib.suppress(ConnectionError):
                return self.scanner.run_session(requests, 0, deadline)
            return False

        deadline = time.monotonic() + DEFAULT_TIMEOUT_SECONDS
        wait_until(scan_once, f"replies to a {kind} of all volumes")

    def destroy_copies(self, role: str) -> None:
        """P6: destroys two or more caches or disks, at once or in turn, and accepts the loss."""
        names = self.target.get_node_names(role)
        victims = self.generator.sample(names, self.generator.choice([2, 2, len(names)]))
        log_event(f"destruction of {', '.join(victims)}")
        start_time = time.monotonic()
        first_count = self.generator.choice([1, len(victims)])
        for group in (victims[:first_count], victims[first_count:]):
            self.target.destroy_nodes(*group)
            self.hold_state()
        for name in victims:
            self.target.start_node(name)
        self.scan_volumes("read")
        volume_names = [volume.name for volume in self.volumes
                        if role == "pool" or volume.policy == "write-back"]

        def accept_loss() -> bool:
            self.target.run_command("recover", *volume_names, "--accept-data-loss",
                                    expected_status=None)
            return self.target.is_healthy()

        log_event("acceptance of the loss")
        accept_time = time.monotonic()
        wait_until(accept_loss, "health ok after the loss was accepted")
        self.scan_volumes("trim")
        self.losses.append(Loss(volume_names, start_time, accept_time, time.monotonic()))

    def check_promises(self) -> None:
        check_history([request for request in self.history
                       if not any(loss.allows_old_data(request) for loss in self.losses)],
                      self.restrictions)
        for request in self.history:
            if request.result and not self.is_error_allowed(request):
                raise Violation(f"unexpected {errno.errorcode[request.result]}", request)

    def is_error_allowed(self, request: Request) -> bool:
        if request.result == errno.EIO:
            return any(loss.allows_error(request) for loss in self.losses)
        if request.result == errno.ENOTCONN:
            return request.host_name.startswith("nbd-")
        return request.result in (errno.EACCES, errno.ESHUTDOWN) and any(
            entry.host_name == request.host_name and entry.start_time < request.end_time
            and request.connect_time < entry.end_time for entry in self.restrictions)

    def summarize_run(self) -> dict[str, Any]:
        outcomes = collections.Counter(
            "unanswered" if request.result is None
            else errno.errorcode[request.result] if request.result else request.kind
            for request in self.history)
        return {"seed": self.options.seed, "faults": self.fault_counts, "outcomes": outcomes,
                "requests_by_host": collections.Counter(
                    request.host_name for request in self.history if request.result == 0),
                "restrictions": len(self.restrictions), "slice_changes": self.mover.counts}
