"""Writes that an agent has not finished when their NBD client ends."""

import contextlib
import os
import signal
import socket
import struct
import time
from urllib.parse import urlsplit

import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import run_agent
from library_host import Host
from volume_data import BLOCK_SIZE, MIB, detach_after_last_request

WRITE, DISCONNECT, WRITE_ZEROES = 1, 2, 6
OLD_BLOCK, NEW_BLOCK = b"a" * BLOCK_SIZE, b"b" * BLOCK_SIZE
VOLUME_SIZE = 256 * MIB
SO_MAX_PACING_RATE = 47


def encode_command(command, offset=0, length=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length)


WRITE_AND_DISCONNECT = encode_command(WRITE, 0, BLOCK_SIZE) + OLD_BLOCK + encode_command(DISCONNECT)


@contextlib.contextmanager
def open_socket(family, address):
    """Yields a socket that has finished its handshake."""
    with socket.socket(family) as client:
        client.connect(address)
        client.sendall(struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"disk"))
        client.recv(18 + 10, socket.MSG_WAITALL)  # The greeting and the export.
        yield client


def write_first_block(client):
    client.sendall(encode_command(WRITE, 0, BLOCK_SIZE) + bytes(BLOCK_SIZE))
    client.recv(16, socket.MSG_WAITALL)


@contextlib.contextmanager
def connect_client(config_path):
    """Yields a socket that has written block 0, and its agent's process ID."""
    with open_socket(socket.AF_UNIX, str(config_path.with_suffix(".sock"))) as client:
        write_first_block(client)
        agent_id, _, _ = struct.unpack(
            "3i", client.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
        yield client, agent_id


def connect_over_tcp(cluster):
    address = urlsplit(cluster.get_node("agent").nbd_uri)
    return open_socket(socket.AF_INET, (address.hostname, address.port))


def pause_agent(agent_id):
    os.kill(agent_id, signal.SIGSTOP)
    os.waitid(os.P_PID, agent_id, os.WSTOPPED)


@contextlib.contextmanager
def leave_input_in_paused_agent(cluster, config_path, commands):
    """Closes a connection after `commands`. At the end, waits until the agent has finished them."""
    with run_agent(config_path):
        with connect_client(config_path) as (client, agent_id):
            pause_agent(agent_id)
            client.sendall(commands)
        yield
        os.kill(agent_id, signal.SIGCONT)
        detach_after_last_request(cluster, "disk")


def test_writes_of_an_ended_client_replace_none_of_a_new_queue(cluster, library):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    # These exceed a flow's initial credit, so that some are first sent after a reply.
    offsets = range(0, 24 * BLOCK_SIZE, BLOCK_SIZE)
    commands = b"".join(encode_command(WRITE, offset, BLOCK_SIZE) + OLD_BLOCK for offset in offsets)
    commands += encode_command(WRITE_ZEROES, 64 * MIB, 128 * MIB)
    offsets = [*offsets, 64 * MIB, 191 * MIB]
    with leave_input_in_paused_agent(cluster, config_path, commands):
        successor = Host(library, config_path)
        for offset in offsets:
            successor.write(offset, NEW_BLOCK)
    assert [offset for offset in offsets if successor.read(offset, BLOCK_SIZE) != NEW_BLOCK] == []
    successor.close()


def test_write_before_a_disconnect_request_replaces_none_of_a_new_queue(cluster, library):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    with leave_input_in_paused_agent(cluster, config_path, WRITE_AND_DISCONNECT):
        successor = Host(library, config_path)
        successor.write(0, NEW_BLOCK)
    block = successor.read(0, BLOCK_SIZE)
    successor.close()
    assert block == NEW_BLOCK


def test_write_before_a_disconnect_request_is_executed_after_a_close(cluster, library):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    with leave_input_in_paused_agent(cluster, config_path, WRITE_AND_DISCONNECT):
        reader = Host(library, config_path)
    assert reader.read(0, BLOCK_SIZE) == OLD_BLOCK
    reader.close()


def test_challenged_write_before_a_disconnect_request_is_dropped_after_a_close(cluster, library):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    other_writer = Host(library, config_path)
    with run_agent(config_path):
        with connect_client(config_path) as (client, agent_id):
            time.sleep(0.5)  # Without this delay, the agent rarely reaches the tested order.
            other_writer.write(0, NEW_BLOCK)  # The home challenges the agent's next write.
            with contextlib.ExitStack() as pauses:
                for name in cluster.get_node_names("controller"):
                    pauses.enter_context(cluster.pause_node(name))
                client.sendall(encode_command(WRITE, 0, BLOCK_SIZE) + OLD_BLOCK)
                time.sleep(0.05)  # The agent sends the write.
                pause_agent(agent_id)
            time.sleep(0.1)  # The challenge reaches the agent before the request to disconnect.
            client.sendall(encode_command(DISCONNECT))
        os.kill(agent_id, signal.SIGCONT)
        detach_after_last_request(cluster, "disk")
    assert other_writer.read(0, BLOCK_SIZE) == NEW_BLOCK
    other_writer.close()


def test_writes_before_a_disconnect_request_are_executed_beside_an_idle_sibling(cluster):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    offsets = range(BLOCK_SIZE, 33 * BLOCK_SIZE, BLOCK_SIZE)
    commands = b"".join(encode_command(WRITE, offset, BLOCK_SIZE) + OLD_BLOCK for offset in offsets)
    with run_agent(config_path) as get_uri:
        sibling = Disk(get_uri("disk"))
        with connect_client(config_path) as (client, _):
            client.sendall(commands + encode_command(DISCONNECT))
        wait_until(lambda: all(sibling.read(BLOCK_SIZE, offset) == OLD_BLOCK
                               for offset in offsets), "the writes before NBD_CMD_DISC", 5)


@pytest.mark.parametrize("has_disconnect_request", [False, True])
def test_write_of_an_ended_tcp_client_replaces_none_of_a_new_queue(cluster, library,
                                                                   has_disconnect_request):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    successor = Host(library, config_path)
    with connect_over_tcp(cluster) as client:
        write_first_block(client)
        # The kernel keeps sending for about a second after the close, so the end of the stream
        # arrives long after the first write.
        client.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, MIB)
        client.sendall(encode_command(WRITE, 0, MIB // 2) + b"a" * (MIB // 2)
                       + encode_command(WRITE, MIB, MIB // 2) + b"a" * (MIB // 2)
                       + encode_command(DISCONNECT) * has_disconnect_request)
    successor.write(0, NEW_BLOCK)
    detach_after_last_request(cluster, "disk")
    assert successor.read(0, BLOCK_SIZE) == NEW_BLOCK
    successor.close()


@pytest.mark.parametrize("family", [socket.AF_UNIX, socket.AF_INET])
def test_first_write_before_a_disconnect_request_outlasts_a_close(cluster, library, family):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    earlier_writer = Host(library, config_path)
    earlier_writer.write(0, NEW_BLOCK)
    with run_agent(config_path):
        with (connect_over_tcp(cluster) if family == socket.AF_INET else
              open_socket(family, str(config_path.with_suffix(".sock")))) as client:
            client.sendall(WRITE_AND_DISCONNECT)
        detach_after_last_request(cluster, "disk")
    assert earlier_writer.read(0, BLOCK_SIZE) == OLD_BLOCK
    earlier_writer.close()
