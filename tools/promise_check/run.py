"""One run: hosts and operators work while faults are injected, and then data is destroyed."""

import collections
import contextlib
import dataclasses
import errno
import functools
import itertools
import math
import random
import sys
import time
from pathlib import Path
from typing import Any

from fault_campaign.faults import choose_victims
from fault_campaign.slice_mover import SliceMover
from fault_campaign.target import Target
from harness import Cluster, wait_until
from harness.waiting import DEFAULT_TIMEOUT_SECONDS
from promise_check.administration import FILLER_NAME, repeat_command, stop_and_destroy_caches
from promise_check.allocation import may_allocate_block
from promise_check.checker import Violation, check_history
from promise_check.connections import Connection, LibraryConnection, NbdConnection
from promise_check.faults import FAULT_KINDS
from promise_check.history import SECTOR_SIZE, Kind, Loss, Request, Restriction
from promise_check.loss_checker import check_accepted_loss, remove_old_data
from promise_check.operators import drain_node, repeat_in_background, restrict_host
from promise_check.recorder import SESSION_ERRORS, HostProcess, Recorder
from promise_check.volume_lifecycle import VolumeLifecycle
from promise_check.workload import KINDS, WORKLOADS, Volume, create_idle_volumes, generate_scan

LIBRARY_HOST_NAMES = ("host-1", "host-2", "host-3")
MAX_HOLD_SECONDS = 2.5
MAX_RANGE_COUNT = 1 << 20
RECOVERY_PROBABILITY = 0.25


@dataclasses.dataclass(frozen=True)
class RunOptions:
    seed: int
    round_count: int
    kinds: list[str]
    max_overlap_count: int
    rate: float
    workload_name: str
    queue_count: int


def log_event(text: str) -> None:
    print(f"{time.monotonic():.3f} ({time.strftime('%T')}) {text}", file=sys.stderr, flush=True)


def connect_nbd(cluster_directory: Path, server_uri: str, volume_names: list[str]) -> NbdConnection:
    """A host that is refused after an accepted loss is detached, and returns as a new client."""
    try:
        return NbdConnection(server_uri, volume_names)
    except ConnectionError as error:
        if "policy" in str(error) and (cluster_directory / "loss-accepted").exists():
            Cluster(cluster_directory).run_command("volume", "detach", *volume_names,
                                                   expected_status=None)
        raise


class Run:
    def __init__(self, target: Target, options: RunOptions) -> None:
        self.target = target
        self.options = options
        self.generator = random.Random(options.seed)
        self.idle_volumes = create_idle_volumes(self.generator)
        self.volumes = WORKLOADS[options.workload_name](self.generator) + self.idle_volumes
        self.volume_names = [volume.name for volume in self.volumes]
        self.scan_request_ids = itertools.count(1)
        self.scanner = Recorder("scanner", functools.partial(
            LibraryConnection, target.config_path, self.volume_names),
            session_errors=SESSION_ERRORS)
        self.hosts: list[HostProcess] = []
        self.history: list[Request] = []
        self.restrictions: list[Restriction] = []
        self.mover = SliceMover(target, options.seed)
        self.remaining_kinds: list[str] = []
        self.fault_counts: collections.Counter[str] = collections.Counter()
        self.losses: list[Loss] = []
        self.lifecycle = VolumeLifecycle(target, random.Random(f"{options.seed} lifecycle"))
        # The start and the end of each period in which the pool may be full.
        self.full_pool_times: list[tuple[float, float]] = []

    def record_history(self) -> None:
        with contextlib.ExitStack() as stack:
            self.start_hosts(stack)
            self.scan_volumes("write", self.idle_volumes)
            with contextlib.ExitStack() as operators:
                self.start_operators(operators)
                with repeat_in_background(self.lifecycle.use_next_volume, self.lifecycle.generator):
                    for _ in range(self.options.round_count):
                        self.run_round()
                self.wait_for_idle_volumes()
                # `recover` must refuse each loss because of these connections.
                with contextlib.closing(self.scanner.connect()):
                    self.destroy_random_copies("controller")
                with contextlib.closing(self.scanner.connect()):
                    self.destroy_last_cache()
                with contextlib.closing(self.scanner.connect()):
                    self.destroy_random_copies("pool")
            self.check_recovery()
            for host in self.hosts:
                self.history += host.collect_history()
        self.history += self.scanner.history + self.lifecycle.history

    def start_hosts(self, stack: contextlib.ExitStack) -> None:
        for volume in self.volumes:
            self.target.create_volume(volume.name, volume.get_size(), volume.policy)
        recorders = []
        for name in LIBRARY_HOST_NAMES:
            path = self.target.directory / f"{name}.toml"
            self.target.run_command("host", "create", name, "--output", path)
            self.target.run_command("host", "grant", name, *self.volume_names, "--shared")
            recorders.append(Recorder(name, functools.partial(LibraryConnection, path,
                                                              self.volume_names)))
        # A request that hangs is noticed only by a host that waits for it.
        queue_count = self.options.queue_count
        open_queues = functools.partial(LibraryConnection, self.target.config_path,
                                        self.volume_names, queue_count)
        recorders.append(Recorder("persistent", open_queues, queue_depth=max(24, 4 * queue_count),
                                  mean_session_seconds=math.inf))
        for name in ("agent", "controller-2"):
            connect = functools.partial(connect_nbd, self.target.directory,
                                        self.target.get_node(name).nbd_uri, self.volume_names)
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
                FAULT_KINDS[name].destroys_data or FAULT_KINDS[name].prepare for name in plan):
            self.check_recovery()
        start_time = time.monotonic()
        # Other preparations wait for health ok, which a full pool prevents.
        for name in sorted(plan, key=lambda name: name == "pool_full"):
            if prepare := FAULT_KINDS[name].prepare:
                prepare(self.target, plan[name])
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
        if "cluster_stop_canceled" in plan:
            repeat_command(self.target, "cluster", "resume")
        if "pool_full" in plan:
            self.scan_volumes("read")
            self.lifecycle.change_volume(FILLER_NAME, None, "delete", FILLER_NAME,
                                         "--accept-data-loss", "--detach")
            self.check_recovery()
            self.full_pool_times.append((start_time, time.monotonic()))
        if "controller_damage" in plan:
            # The next round may destroy the intact copy of a block that is still dirty.
            self.check_recovery()
            repeat_command(self.target, "cluster", "stop")
            repeat_command(self.target, "cluster", "resume")
        if "pool_damage" in plan:
            self.check_recovery()
            self.target.run_command("pool", "scrub")

    def check_recovery(self) -> None:
        self.target.wait_for_recovery()
        self.scan_volumes("read")

    def hold_state(self) -> None:
        """Favors short times, which end before the cluster has reacted."""
        time.sleep(MAX_HOLD_SECONDS * self.generator.random() ** 2)

    def scan_volumes(self, kind: Kind, volumes: list[Volume] | None = None) -> None:
        def scan_once() -> bool:
            requests = generate_scan(self.volumes if volumes is None else volumes, kind,
                                     self.scan_request_ids)
            with contextlib.suppress(ConnectionError):
                return self.scanner.run_session(requests, 0, deadline)
            return False

        deadline = time.monotonic() + DEFAULT_TIMEOUT_SECONDS
        wait_until(scan_once, f"replies to a {kind} of all volumes")

    def wait_for_idle_volumes(self) -> None:
        for volume in self.idle_volumes:
            query = functools.partial(self.target.run_query, "volume", "show", volume.name)
            wait_until(lambda: str(query()["dirty_mark"]) == "clear",
                       f"a clear dirty mark of {volume.name}")

    def destroy_random_copies(self, role: str) -> None:
        """P6: destroys two or more caches or disks, at once or in turn."""
        self.check_recovery()
        names = self.target.get_node_names(role)
        victims = self.generator.sample(names, self.generator.choice([2, 2, len(names)]))
        if role == "controller" and len(victims) == 2:
            victims = self.generator.choice(self.target.list_partner_pairs())
        log_event(f"destruction of {', '.join(victims)}")
        start_time = time.monotonic()
        first_count = self.generator.choice([1, len(victims)])
        for group in (victims[:first_count], victims[first_count:]):
            self.target.destroy_nodes(*group)
            self.hold_state()
        self.accept_loss(role, victims, start_time)

    def destroy_last_cache(self) -> None:
        """P4: leaves two caches, destroys one, and then the other while it writes through."""
        self.check_recovery()
        names = self.target.get_node_names("controller")
        self.generator.shuffle(names)
        log_event(f"destruction of {', '.join(reversed(names))} in turn")
        for name in reversed(names[2:]):
            self.target.destroy_nodes(name)
            self.target.wait_for_state(name, "down")
            self.target.wait_for_health()
        self.target.destroy_nodes(names[1])
        single_copy_time = time.monotonic()
        self.hold_state()
        start_time = time.monotonic()
        self.target.destroy_nodes(names[0])
        self.accept_loss("controller", names, start_time, (single_copy_time, time.monotonic()))

    def accept_loss(self, role: str, victims: list[str], start_time: float,
                    write_through_times: tuple[float, float] = (0, 0)) -> None:
        for name in victims:
            self.target.start_node(name)
        self.scan_volumes("read")
        self.scan_volumes("flush")
        command = ["recover", "--all", "--accept-data-loss",
                   *(["--zero-lost-data"] if role == "pool" else [])]
        if "Accepted" in self.target.run_command(*command, expected_status=None).stdout:
            raise Violation("a loss was accepted although a host had stayed attached")
        volume_names: set[str] = set()
        lost_ranges: set[tuple[str, int, int]] = set()

        def try_recovery() -> bool:
            recovery = self.target.run_query(*command, "--ignore-attached", "--max-ranges",
                                             MAX_RANGE_COUNT)
            lost_ranges.update((volume["name"], entry["offset"] // SECTOR_SIZE,
                                (entry["offset"] + entry["length"]) // SECTOR_SIZE)
                               for volume in recovery["volumes"] for entry in volume["ranges"]
                               if entry["state"] == "lost")
            volume_names.update(volume["name"] for volume in recovery["volumes"]
                                if volume["has_lost_data"])
            return str(self.target.get_status()["health"]) != "offline"

        connect_time = time.monotonic()
        with contextlib.closing(self.scanner.connect()) as old_connection:
            log_event("acceptance of the loss")
            accept_time = time.monotonic()
            (self.target.directory / "loss-accepted").touch()
            wait_until(try_recovery, "every range to be online after the loss was accepted")
            online_time = time.monotonic()
            volumes = [volume for volume in self.volumes if volume.name in volume_names]
            self.use_old_connection(old_connection, connect_time, volumes)
        for volume in volumes:
            if role != "pool" and (volume.policy == "write-through" or volume in self.idle_volumes):
                raise Violation(f"a loss of caches affected {volume.name}, which had no dirty data")
        self.scan_volumes("read")
        if "cluster_stop" in self.options.kinds:
            # Shows whether the pool has the old data that the caches have returned.
            with stop_and_destroy_caches(self.target, []):
                pass
            self.scan_volumes("read")
        self.scan_volumes("trim", volumes)
        self.scan_volumes("flush", volumes)
        self.losses.append(Loss(
            sorted(volume_names), start_time, accept_time, online_time, time.monotonic(),
            write_through_times, tuple(volume.name for volume in volumes
                                       if role != "pool" and volume.policy == "write-back"),
            tuple(lost_ranges)))

    def use_old_connection(self, connection: Connection, connect_time: float,
                           volumes: list[Volume]) -> None:
        """Sends requests of every kind, which must all fail."""
        requests = [request for kind in KINDS for volume in volumes for request
                    in itertools.islice(generate_scan([volume], kind, self.scan_request_ids), 8)]
        if not self.scanner.send_requests(connection, iter(requests), 0,
                                          time.monotonic() + DEFAULT_TIMEOUT_SECONDS):
            raise TimeoutError("a connection from before the acceptance has unanswered requests")
        for request in requests:
            request.connect_time = request.session_start_time = connect_time

    def check_promises(self) -> None:
        check_history(functools.reduce(remove_old_data, self.losses, self.history),
                      self.restrictions)
        for loss in self.losses:
            check_accepted_loss(self.history, loss)
        for request in self.history:
            if request.result and not self.is_error_allowed(request):
                raise Violation(f"unexpected {errno.errorcode[request.result]}", request)

    def is_error_allowed(self, request: Request) -> bool:
        if request.result == errno.EIO:
            return any(loss.allows_error(request, self.history) for loss in self.losses)
        if request.result == errno.ENOSPC:
            return (any(first < request.end_time and request.start_time < last
                        for first, last in self.full_pool_times)
                    and may_allocate_block(request, self.history, self.losses))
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
                "single_copy_writes": sum(
                    request.is_modification() and request.start_time < loss.accept_time
                    and loss.preserves_write(request)
                    for loss in self.losses for request in self.history),
                "fua_writes": sum(request.is_fua and request.result == 0
                                  for request in self.history),
                "lost_volumes": [loss.volume_names for loss in self.losses],
                "longest_wait_seconds": round(max(
                    request.end_time - request.start_time for request in self.history
                    if request.result is not None), 1),
                "short_lived_volumes": self.lifecycle.volume_count,
                "restrictions": len(self.restrictions), "slice_changes": self.mover.counts}
