"""Writes of a TCP connection that its client has given up, and of several open connections."""

import contextlib
import ctypes
import socket
import struct
from urllib.parse import urlsplit

import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import run_agent
from volume_data import BLOCK_SIZE, MIB, open_disk, run_tool

NEW_BLOCK = b"b" * BLOCK_SIZE
SO_ATTACH_FILTER = 26
SO_DETACH_FILTER = 27
SO_MAX_PACING_RATE = 47
BPF_RETURN = 0x06


def encode_old_write(length=BLOCK_SIZE, offset=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, offset, length) + b"a" * length


def connect_socket(cluster, export_name="disk"):
    address = urlsplit(cluster.get_node("controller-1").nbd_uri)
    client = socket.create_connection((address.hostname, address.port), timeout=60)
    client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name))
                   + export_name.encode())
    with client.makefile("rb") as replies:
        assert len(replies.read(18 + 10)) == 18 + 10  # The greeting and the export.
    return client


def receive_reply(client):
    """Returns a simple reply, or less if the server closes the connection."""
    with client.makefile("rb") as replies, contextlib.suppress(ConnectionError):
        return replies.read(16)
    return b""


@contextlib.contextmanager
def drop_incoming_packets(client):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    client.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                      struct.pack("HP", 1, ctypes.addressof(program)))
    yield
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def is_detached_from_first_controller(cluster):
    return "controller-1" not in cluster.run_query("volume", "show", "disk")["attached_hosts"]


def test_write_that_arrives_from_a_closed_socket_replaces_no_later_write(cluster):
    cluster.create_volume("disk", MIB)
    disk = open_disk(cluster, "disk", "controller-2")
    with connect_socket(cluster) as old_client:
        # The kernel keeps sending for about a second after the close.
        old_client.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, MIB // 2)
        old_client.sendall(encode_old_write(MIB))
    disk.write(NEW_BLOCK)
    wait_until(lambda: is_detached_from_first_controller(cluster), "the old connection to end")
    assert disk.read(BLOCK_SIZE) == NEW_BLOCK


def test_overlapping_write_of_an_unreachable_client_is_dropped(cluster):
    cluster.create_volume("disk", MIB)
    with connect_socket(cluster) as old_client:
        disk = open_disk(cluster, "disk", "controller-2")
        disk.write(NEW_BLOCK)
        with drop_incoming_packets(old_client):
            old_client.sendall(encode_old_write())
            open_disk(cluster, "disk", "controller-3").write(NEW_BLOCK, BLOCK_SIZE)
            assert disk.read(BLOCK_SIZE) == NEW_BLOCK


def test_write_of_a_half_closed_socket_replaces_no_later_write(cluster):
    cluster.create_volume("disk", MIB)
    disk = open_disk(cluster, "disk", "controller-2")
    with connect_socket(cluster) as old_client:
        disk.write(NEW_BLOCK, MIB // 2)
        # The first write is challenged, and its probe is acknowledged after the later write.
        old_client.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, MIB // 2)
        old_client.sendall(encode_old_write(MIB // 2, MIB // 2) + encode_old_write(MIB // 4))
        old_client.shutdown(socket.SHUT_WR)
        disk.write(NEW_BLOCK)
        wait_until(lambda: is_detached_from_first_controller(cluster), "the old connection to end")
    assert disk.read(BLOCK_SIZE) == NEW_BLOCK


@pytest.mark.parametrize("is_pinned", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception,
    reason="a write that is still in the proxy is identical to a new write of a client with "
           "several connections"))])
def test_write_that_a_proxy_delays_replaces_no_later_write(cluster, is_pinned):
    cluster.create_volume("disk", MIB)
    name = cluster.run_query("volume", "attach", "disk")["export_name"] if is_pinned else "disk"
    old_client, proxy_input = socket.socketpair()
    with connect_socket(cluster, name) as proxy_output, proxy_input:
        with old_client:
            old_client.sendall(encode_old_write())
        disk = open_disk(cluster, name, "controller-2")
        disk.write(NEW_BLOCK)
        proxy_output.sendall(proxy_input.recv(len(encode_old_write()), socket.MSG_WAITALL))
        receive_reply(proxy_output)
    block = disk.read(BLOCK_SIZE)
    if block == encode_old_write()[-BLOCK_SIZE:]:
        pytest.fail("the delayed write has replaced the later one")
    assert block == NEW_BLOCK


def test_open_connections_overwrite_each_other(cluster):
    cluster.create_volume("disk", MIB)
    with run_agent(cluster.create_host("host", "disk"), "--threads", "2") as get_uri:
        disks = [Disk(get_uri("disk")), Disk(get_uri("disk")),
                 *(open_disk(cluster, "disk", name) for name in ("agent", "agent", "controller-1"))]
        for index, disk in enumerate(disks * 10):
            block = bytes([index]) * BLOCK_SIZE
            disk.write(block)
            assert [reader.read(BLOCK_SIZE) for reader in disks] == [block] * len(disks)
        # libnbd ends its output after NBD_CMD_DISC, while the write is still outstanding.
        for index, disk in enumerate(disks[1:]):
            block = bytes([100 + index]) * BLOCK_SIZE
            disk.submit_write(block, 0)
            disk.handle.shutdown()
            assert disks[0].read(BLOCK_SIZE) == block


def test_disconnection_completes_checked_writes_that_fill_the_connections_memory(cluster):
    data = NEW_BLOCK * (8 * MIB // BLOCK_SIZE)
    cluster.create_volume("disk", len(data))
    disk, sibling = (open_disk(cluster, "disk") for _ in range(2))
    sibling.write(bytes(BLOCK_SIZE))
    disk.submit_write(data, 0)
    disk.handle.aio_flush()
    disk.handle.shutdown()
    assert sibling.read(BLOCK_SIZE) == NEW_BLOCK


def test_qemu_accepts_replies_that_begin_early(cluster):
    cluster.create_volume("disk", MIB)
    sibling = open_disk(cluster, "disk", "controller-1")
    run_tool("qemu-io", "--format=raw", "--cmd", f"write -P {NEW_BLOCK[0]} 0 4k",
             cluster.get_volume_uri("disk"))
    assert sibling.read(BLOCK_SIZE) == NEW_BLOCK
