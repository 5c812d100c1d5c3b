"""Partitions between the processes of a local cluster, inside a private network namespace.

All nodes share the loopback address. A connection's acceptor is known by its listening port, and
its initiator by the group ID of its socket, which a rule copies to the connection's mark. A flow
of datagrams counts as a connection, since a shard has the same port for TCP and UDP.
"""

import contextlib
import ctypes
import dataclasses
import itertools
import os
import subprocess
from collections.abc import Iterable, Iterator

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 61000


@dataclasses.dataclass(frozen=True)
class Peer:
    """The default is every process that is not a node: the library's hosts and the commands."""

    mark: int = 0
    ports: frozenset[int] = frozenset()


def enter_network_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        reason = os.strerror(ctypes.get_errno())
        raise PermissionError(f"cannot create a network namespace ({reason}); "
                              "network faults need root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Network:
    """Moves this process to a new network namespace, so that no rule affects any other."""

    def __init__(self) -> None:
        enter_network_namespace()
        run_nft("table ip marks { chain output { type filter hook output priority 0; }; }")
        self.group_ids: dict[str, int] = {}
        self.table_indexes = itertools.count()

    @contextlib.contextmanager
    def use_group(self, node_name: str) -> Iterator[None]:
        """Processes that are started in this context belong to the node."""
        if node_name not in self.group_ids:
            group_id = self.group_ids[node_name] = FIRST_GROUP_ID + len(self.group_ids)
            run_nft(f"add rule ip marks output ct state new meta skgid {group_id} "
                    f"ct mark set {group_id}")
        original_group_id = os.getgid()
        os.setgid(self.group_ids[node_name])
        try:
            yield
        finally:
            os.setgid(original_group_id)

    @contextlib.contextmanager
    def drop_packets(self, links: Iterable[tuple[Peer, Peer]],
                     statement: str = "drop") -> Iterator[None]:
        """Drops the packets of each (sender, receiver) on arrival, so that no sender is told."""
        rules = []
        for sender, receiver in links:
            rules += format_rules(sender.mark, "original", "dport", receiver.ports)
            rules += format_rules(receiver.mark, "reply", "sport", sender.ports)
        table = f"table ip partition_{next(self.table_indexes)}"
        run_nft("\n".join([table + " {", "chain input {", "type filter hook input priority 0",
                           *(f"{rule} {statement}" for rule in rules), "}", "}"]))
        try:
            yield
        finally:
            run_nft(f"delete {table}")


def format_rules(initiator_mark: int, direction: str, port_field: str,
                 acceptor_ports: frozenset[int]) -> list[str]:
    return [f"ct mark {initiator_mark} ct direction {direction} th {port_field} {port}"
            for port in sorted(acceptor_ports)]


def run_nft(script: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=script + "\n", text=True, check=True)
