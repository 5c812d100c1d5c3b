"""Starts local symblock clusters and injects faults, for tests, fault campaigns and the demo."""

from harness.cluster import Cluster, ClusterOptions, CommandError, Node, find_binary
from harness.waiting import wait_until

__all__ = ["Cluster", "ClusterOptions", "CommandError", "Node", "find_binary", "wait_until"]
