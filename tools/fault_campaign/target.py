"""The cluster under test."""

import contextlib
import time
from pathlib import Path

import psutil

from fault_campaign.network import Network, Peer
from harness import Cluster, ClusterOptions, wait_until
from harness.etcd import post_etcd_request, read_etcd_members

# Longer than the failure timeout, and than one window of the load's report.
STATUS_DELAY_SECONDS = 1.1


class NodeExitError(Exception):
    """A node exited although no fault had killed it."""


class Target(Cluster):
    """A cluster whose nodes can be told apart on the network, unless network is None."""

    def __init__(self, directory: Path, options: ClusterOptions, network: Network | None) -> None:
        super().__init__(directory, options)
        self.network = network
        self.peers: dict[str, Peer] = {}

    def start_node(self, name: str, *options: str) -> None:
        with self.network.use_group(name) if self.network else contextlib.nullcontext():
            super().start_node(name, *options)

    def identify_nodes(self) -> None:
        """Restarts each node with its own group ID, and notes its listening ports."""
        if self.network is None:
            return
        for name in self.get_node_names():
            self.kill_nodes(name)
            self.start_node(name)
            self.wait_for_recovery()
            sockets = psutil.Process(self.get_node(name).pid).connections("tcp")
            ports = (entry.laddr.port for entry in sockets if entry.status == psutil.CONN_LISTEN)
            self.peers[name] = Peer(self.network.group_ids[name], frozenset(ports))

    def wait_for_recovery(self) -> None:
        """Waits for health twice, because the map reflects a fault only once it is detected."""
        wait_until(self.is_healthy, "health ok with every node up")
        time.sleep(STATUS_DELAY_SECONDS)
        wait_until(self.is_healthy, "health ok with every node up")

    def is_healthy(self) -> bool:
        for name in self.get_node_names():
            if self.find_process(name) is None:
                raise NodeExitError(f"{name} exited; see {self.get_node(name).log_path}")
        if (status := self.try_get_status()) is None:
            return False
        nodes = status["controllers"] + status["pool_nodes"]
        return (status["health"] == "ok" and all(node["state"] == "up" for node in nodes)
                and all(role is not None for role in self.get_etcd_roles().values()))

    def get_etcd_roles(self) -> dict[str, str | None]:
        """Returns "leader", "follower" or, if it is down or knows no leader, None by member."""
        return {name: query_etcd_role(self.directory, name)
                for name in read_etcd_members(self.directory)}

    def find_log_copies(self, offset: int = 0) -> list[str]:
        """Returns the home and the mirror of a load's log volume, if there is one."""
        for name in self.get_volume_names():
            if name.endswith("-log"):
                location = self.locate_offset(name, offset)
                return [location["home"], *location["mirrors"]]
        return []


def query_etcd_role(directory: Path, member_name: str) -> str | None:
    status = post_etcd_request(directory, member_name, "maintenance/status", {})
    if status is None or "leader" not in status or status.get("isLearner"):
        return None
    return "leader" if status["leader"] == status["header"]["member_id"] else "follower"
