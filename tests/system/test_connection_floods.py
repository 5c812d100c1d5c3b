"""Idle and flooding connections hold bounded descriptors and memory, and others keep working."""

import collections
import contextlib
import itertools
import os
import resource
import socket
import threading
import urllib.parse

import pytest

from harness import wait_until
from library_host import Host
from native_client import (HEADER, HELLO, IO_REQUEST, PING_BODY, TIMEOUT_SECONDS, NativeClient,
                           encode_frame, get_shard_address)
from volume_data import LONG_FAILURE_TIMEOUT, MIB, assert_contents, create_filled_volume

MAX_PENDING_HANDSHAKES = 1024
MAX_HOST_CONNECTIONS = 512
MAX_HOST_BYTES = 256 * MIB
MAX_NBD_CONNECTIONS = 1024
# For the cluster's own connections, and for those that the node has not closed yet.
SPARE_DESCRIPTOR_COUNT = 100


class Target:
    """controller-1 of a cluster that has the hosts "flooder" and "victim"."""

    def __init__(self, cluster, library):
        self.cluster = cluster
        self.library = library
        self.data = create_filled_volume(cluster, "disk", 16 * MIB)
        self.flooder_path = cluster.create_host("flooder")
        self.victim_path = cluster.create_host("victim", "disk")
        self.address = get_shard_address(cluster)
        self.process = cluster.find_process("controller-1")
        self.initial_descriptor_count = self.process.num_fds()
        self.initial_memory = self.measure_memory()
        self.sockets = contextlib.ExitStack()

    def measure_memory(self):
        memory = self.process.memory_info()
        return memory.rss - memory.shared

    def connect(self, address):
        return self.sockets.enter_context(
            socket.create_connection(address, TIMEOUT_SECONDS, source_address=("127.0.2.1", 0)))

    def authenticate(self):
        client = NativeClient(self.address, self.flooder_path)
        self.sockets.enter_context(client.socket)
        return client

    def check_service(self, descriptor_limit, memory_limit):
        """Checks that a host can connect and do I/O, and the growth of the node's resources."""
        host = Host(self.library, self.victim_path)
        self.data = os.urandom(len(self.data))
        host.write(0, self.data)
        assert host.read(0, len(self.data)) == self.data
        host.close()
        assert (self.process.num_fds() - self.initial_descriptor_count
                < descriptor_limit + SPARE_DESCRIPTOR_COUNT)
        # The victim's own requests take memory too.
        assert self.measure_memory() - self.initial_memory < memory_limit + 96 * MIB

    def wait_for_release(self):
        wait_until(lambda: self.process.num_fds() - self.initial_descriptor_count
                   < SPARE_DESCRIPTOR_COUNT, "the node to close the idle connections")


@pytest.fixture
def target(start_cluster, library):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # No eviction can route the victim's requests around the flooded controller.
    result = Target(start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT), library)
    with result.sockets:
        yield result


def test_unauthenticated_connections(target):
    for body_size in itertools.islice(itertools.cycle([None, 1000, 32 * MIB]), 3000):
        stream = target.connect(target.address)
        if body_size:
            stream.sendall(HEADER.pack(body_size, HELLO, 0, 0) + bytes(999))
    target.check_service(MAX_PENDING_HANDSHAKES, 0)
    target.wait_for_release()


def test_idle_connections_of_a_host(target):
    for _ in range(3 * MAX_HOST_CONNECTIONS):
        target.authenticate()
    target.check_service(MAX_HOST_CONNECTIONS, 0)


def test_unfinished_requests_of_a_host(target):
    partial_frame = encode_frame(IO_REQUEST, bytes(32 * MIB))[:-MIB]
    for _ in range(40):
        with contextlib.suppress(ConnectionError):
            target.authenticate().socket.sendall(partial_frame)
    target.check_service(0, MAX_HOST_BYTES)


def test_host_that_sends_requests_and_reads_no_replies(target):
    pings = encode_frame(IO_REQUEST, PING_BODY) * 20000
    counts = collections.Counter()
    is_finished = threading.Event()

    def send_pings():
        while not is_finished.is_set():
            client = NativeClient(target.address, target.flooder_path)
            with client.socket, contextlib.suppress(ConnectionError):
                while not is_finished.is_set():
                    client.socket.sendall(pings)
                return
            counts["closed"] += 1

    threads = [threading.Thread(target=send_pings) for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        wait_until(lambda: counts["closed"], "the node to close a flooding connection")
        target.check_service(0, MAX_HOST_BYTES)
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()


def test_idle_nbd_connections(target):
    uri = urllib.parse.urlparse(target.cluster.get_node("controller-1").nbd_uri)
    for _ in range(2 * MAX_NBD_CONNECTIONS):
        target.connect((uri.hostname, uri.port))
    target.check_service(MAX_NBD_CONNECTIONS, 0)
    target.sockets.close()
    target.wait_for_release()
    assert_contents(target.cluster, "disk", target.data, "controller-1")


def test_idle_metrics_connections(target):
    uri = urllib.parse.urlparse(target.cluster.get_node("controller-1").metrics_uri)
    for _ in range(500):
        stream = target.sockets.enter_context(socket.socket())
        stream.setblocking(False)
        stream.connect_ex((uri.hostname, uri.port))
    target.check_service(0, 0)
