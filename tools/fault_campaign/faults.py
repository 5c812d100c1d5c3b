"""The kinds of fault. Each is a context manager: entering injects it, and leaving repairs it."""

import contextlib
import dataclasses
import functools
import itertools
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from fault_campaign.delay_line import open_delay_line
from fault_campaign.network import Peer
from fault_campaign.target import Target
from harness import wait_until

# Selectors of victims, besides the roles of nodes.json.
ETCD_LEADER = "etcd leader"
ALL_ETCD_MEMBERS = "all etcd members"
ALL_CONTROLLERS = "all controllers"
ALL_POOL_NODES = "all pool nodes"
GROUP_ROLES = {ALL_ETCD_MEMBERS: "etcd", ALL_CONTROLLERS: "controller", ALL_POOL_NODES: "pool"}
# How long the last controller acknowledges writes that only the pool can return afterwards.
WRITE_THROUGH_SECONDS = 1
DROP_DATAGRAMS = "meta l4proto udp drop"


@dataclasses.dataclass(frozen=True)
class FaultKind:
    selectors: tuple[str, ...]
    inject: Callable[[Target, list[str]], AbstractContextManager[None]]
    destroys_data: bool = False
    needs_network: bool = False
    # Waits for recoveries, which another fault could prevent.
    is_exclusive: bool = False
    # Runs on a healthy cluster, before any fault of the round.
    prepare: Callable[[Target, list[str]], None] | None = None

    def can_overlap(self, other: "FaultKind") -> bool:
        return not (self.is_exclusive or other.is_exclusive
                    or (self.destroys_data and other.destroys_data))


@contextlib.contextmanager
def crash_nodes(target: Target, names: list[str]) -> Iterator[None]:
    target.kill_nodes(*names)
    yield
    for name in names:
        target.start_node(name)


@contextlib.contextmanager
def crash_and_erase(target: Target, names: list[str]) -> Iterator[None]:
    """Only the first node loses its storage."""
    with crash_nodes(target, names):
        target.erase_storage(names[0])
        yield


@contextlib.contextmanager
def crash_and_erase_in_turn(target: Target, names: list[str]) -> Iterator[None]:
    """Destroys each cache once no slice depends on it alone. The last one has written through."""
    for name in names[:-1]:
        target.wait_for_health()
        target.destroy_nodes(name)
        target.wait_for_state(name, "down")
    wait_until(lambda: not target.get_status()["slices"]["may_be_dirty"], "every slice to be clean")
    time.sleep(WRITE_THROUGH_SECONDS)
    target.destroy_nodes(names[-1])
    yield
    for name in names:
        target.start_node(name)


def get_storage_paths(target: Target, name: str) -> tuple[Path, Path]:
    """Returns the node's cache file or data directory, and the path of its old copy."""
    node = target.get_node(name)
    return Path(node.cache_path or node.data_dir), target.directory / "old-storage" / name


def copy_storage(source: Path, destination: Path) -> None:
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


def save_old_storage(target: Target, names: list[str]) -> None:
    path, old_path = get_storage_paths(target, names[0])
    old_path.parent.mkdir(exist_ok=True)
    with crash_nodes(target, names):
        copy_storage(path, old_path)
    target.wait_for_recovery()
    # Lets the load overwrite what the copy holds.
    time.sleep(1)


@contextlib.contextmanager
def crash_and_roll_back(target: Target, names: list[str]) -> Iterator[None]:
    path, old_path = get_storage_paths(target, names[0])
    with crash_and_erase(target, names):
        copy_storage(old_path, path)
        shutil.rmtree(old_path.parent)
        yield


def pause_node(target: Target, names: list[str]) -> AbstractContextManager[None]:
    return target.pause_node(names[0])


def cut_links(target: Target, names: list[str], *, from_nodes: bool = True, from_hosts: bool = True,
              inbound: bool = True, outbound: bool = True,
              statement: str = "drop") -> AbstractContextManager[None]:
    """Cuts the first node off from the second or, without one, from the selected peers."""
    victim = target.peers[names[0]]
    hosts = [Peer(), *(target.peers[name] for name in target.get_node_names("agent"))]
    nodes = [peer for peer in target.peers.values() if peer != victim and peer not in hosts]
    others = [target.peers[name] for name in names[1:]] or nodes * from_nodes + hosts * from_hosts
    links = ([(other, victim) for other in others] * inbound
             + [(victim, other) for other in others] * outbound)
    assert target.network is not None
    return target.network.drop_packets(links, statement)


def define_partition(*selectors: str, **options: Any) -> FaultKind:
    return FaultKind(selectors, functools.partial(cut_links, **options), needs_network=True)


def format_datagram_match(percent: int) -> str:
    return f"meta l4proto udp numgen random mod 100 <= {percent - 1}"


@contextlib.contextmanager
def disturb_datagrams(target: Target, names: list[str], *, loss_percent: int = 0,
                      duplicate_percent: int = 0, delay_percent: int = 0,
                      delay_seconds: tuple[float, float] = (0.0001, 2)) -> Iterator[None]:
    """Affects the datagrams from and to the nodes. Duplicates are delayed too."""
    victims = [target.peers[name] for name in names]
    peers = [Peer(), *target.peers.values()]
    links = [link for link in itertools.product(peers, peers) if not set(link).isdisjoint(victims)]
    assert target.network is not None
    with open_delay_line(*delay_seconds) as send_copy, contextlib.ExitStack() as stack:
        for percent, action in ((loss_percent, "drop"), (duplicate_percent, send_copy),
                                (delay_percent, f"{send_copy} drop")):
            if percent:
                stack.enter_context(target.network.drop_packets(
                    links, f"{format_datagram_match(percent)} {action}"))
        yield


def define_datagram_fault(selector: str, **options: Any) -> FaultKind:
    return FaultKind((selector,), functools.partial(disturb_datagrams, **options),
                     needs_network=True)


FAULT_KINDS = {
    "controller_crash": FaultKind(("controller",), crash_and_erase, destroys_data=True),
    "controller_crash_cache_kept": FaultKind(("controller",), crash_nodes),
    "controller_old_cache": FaultKind(("controller",), crash_and_roll_back, destroys_data=True,
                                      prepare=save_old_storage),
    "controller_pause": FaultKind(("controller",), pause_node),
    "controller_cutoff": define_partition("controller"),
    "controller_cutoff_inbound": define_partition("controller", outbound=False),
    "controller_cutoff_outbound": define_partition("controller", inbound=False),
    "controller_cutoff_from_nodes": define_partition("controller", from_hosts=False),
    "controller_cutoff_from_hosts": define_partition("controller", from_nodes=False),
    "controller_link": define_partition("controller", "controller"),
    "controller_link_one_way": define_partition("controller", "controller", inbound=False),
    "controller_pool_link": define_partition("controller", "pool"),
    "datagram_loss": define_datagram_fault("controller", loss_percent=10),
    "datagram_duplication": define_datagram_fault("controller", duplicate_percent=30),
    "datagram_reordering": define_datagram_fault("controller", delay_percent=30,
                                                 delay_seconds=(0.0001, 0.01)),
    "datagram_delay": define_datagram_fault("controller", delay_percent=100,
                                            delay_seconds=(0.02, 2)),
    "datagram_mixed_faults": define_datagram_fault(ALL_CONTROLLERS, loss_percent=2,
                                                   duplicate_percent=10, delay_percent=10),
    "datagrams_blocked": define_datagram_fault(ALL_CONTROLLERS, loss_percent=100),
    "datagrams_blocked_inbound": define_partition("controller", outbound=False,
                                                  statement=DROP_DATAGRAMS),
    "datagrams_blocked_outbound": define_partition("controller", inbound=False,
                                                   statement=DROP_DATAGRAMS),
    "all_controllers_crash": FaultKind((ALL_CONTROLLERS,), crash_nodes),
    "controllers_crash_in_turn": FaultKind((ALL_CONTROLLERS,), crash_and_erase_in_turn,
                                           destroys_data=True, is_exclusive=True),
    "all_nodes_crash": FaultKind((ALL_ETCD_MEMBERS, ALL_POOL_NODES, ALL_CONTROLLERS), crash_nodes),
    "pool_crash": FaultKind(("pool",), crash_nodes),
    "pool_empty_disk": FaultKind(("pool",), crash_and_erase, destroys_data=True),
    "pool_old_disk": FaultKind(("pool",), crash_and_roll_back, destroys_data=True,
                               prepare=save_old_storage),
    "pool_pause": FaultKind(("pool",), pause_node),
    "pool_cutoff": define_partition("pool"),
    "etcd_member_crash": FaultKind(("etcd",), crash_nodes),
    "etcd_empty_disk": FaultKind(("etcd",), crash_and_erase, destroys_data=True),
    "etcd_leader_crash": FaultKind((ETCD_LEADER,), crash_nodes),
    "etcd_leader_cutoff": define_partition(ETCD_LEADER),
    "etcd_outage": FaultKind((ALL_ETCD_MEMBERS,), crash_nodes),
    "controller_and_etcd_leader_crash": FaultKind(("controller", ETCD_LEADER), crash_and_erase,
                                                  destroys_data=True),
}


def choose_victims(target: Target, kind: FaultKind, generator: random.Random) -> list[str]:
    """Half of the single controllers are the log's home or its mirror."""
    victims: list[str] = []
    for selector in kind.selectors:
        # The same number of draws on every path keeps later faults a function of the seed.
        prefers_log, position = generator.random() < 0.5, generator.random()
        if selector in GROUP_ROLES:
            names = target.get_node_names(GROUP_ROLES[selector])
            victims += random.Random(position).sample(names, len(names))
            continue
        if selector == ETCD_LEADER:
            candidates = [name for name, role in target.get_etcd_roles().items()
                          if role == "leader"] or target.get_node_names("etcd")
        elif selector == "controller" and prefers_log:
            candidates = target.find_log_copies() or target.get_node_names(selector)
        else:
            candidates = target.get_node_names(selector)
        candidates = [name for name in candidates if name not in victims]
        victims.append(candidates[int(position * len(candidates))])
    return victims
