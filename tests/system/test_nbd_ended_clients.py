"""Writes that an agent has not finished when their NBD client ends."""

import contextlib
import os
import signal
import socket
import struct
import time

import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import run_agent
from library_host import Host
from volume_data import BLOCK_SIZE, MIB

WRITE, DISCONNECT, WRITE_ZEROES = 1, 2, 6
OLD_BLOCK, NEW_BLOCK = b"a" * BLOCK_SIZE, b"b" * BLOCK_SIZE
VOLUME_SIZE = 256 * MIB


def encode_command(command, offset=0, length=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length)


WRITE_AND_DISCONNECT = encode_command(WRITE, 0, BLOCK_SIZE) + OLD_BLOCK + encode_command(DISCONNECT)


@contextlib.contextmanager
def connect_client(config_path):
    """Yields a socket that has written block 0, and its agent's process ID."""
    with socket.socket(socket.AF_UNIX) as client, client.makefile("rb") as replies:
        client.connect(str(config_path.with_suffix(".sock")))
        client.sendall(struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"disk"))
        replies.read(18 + 10)  # The greeting and the export.
        client.sendall(encode_command(WRITE, 0, BLOCK_SIZE) + bytes(BLOCK_SIZE))
        replies.read(16)
        agent_id, _, _ = struct.unpack(
            "3i", client.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
        yield client, agent_id


def pause_agent(agent_id):
    os.kill(agent_id, signal.SIGSTOP)
    os.waitid(os.P_PID, agent_id, os.WSTOPPED)


@contextlib.contextmanager
def leave_input_in_paused_agent(config_path, commands):
    """Closes a connection after `commands`. At the end, waits until the agent has finished them."""
    with run_agent(config_path) as get_uri:
        with connect_client(config_path) as (client, agent_id):
            pause_agent(agent_id)
            client.sendall(commands)
        yield
        os.kill(agent_id, signal.SIGCONT)
        # A new connection's write waits for those of the older one.
        Disk(get_uri("disk")).write(NEW_BLOCK, VOLUME_SIZE - BLOCK_SIZE)


def test_writes_of_an_ended_client_replace_none_of_a_new_queue(cluster, library):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    # These exceed a flow's initial credit, so that some are first sent after a reply.
    offsets = range(0, 24 * BLOCK_SIZE, BLOCK_SIZE)
    commands = b"".join(encode_command(WRITE, offset, BLOCK_SIZE) + OLD_BLOCK for offset in offsets)
    commands += encode_command(WRITE_ZEROES, 64 * MIB, 128 * MIB)
    offsets = [*offsets, 64 * MIB, 191 * MIB]
    with leave_input_in_paused_agent(config_path, commands):
        successor = Host(library, config_path)
        for offset in offsets:
            successor.write(offset, NEW_BLOCK)
    assert [offset for offset in offsets if successor.read(offset, BLOCK_SIZE) != NEW_BLOCK] == []
    successor.close()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a server must execute the writes before NBD_CMD_DISC")
def test_write_before_a_disconnect_request_replaces_none_of_a_new_queue(cluster, library):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    with leave_input_in_paused_agent(config_path, WRITE_AND_DISCONNECT):
        successor = Host(library, config_path)
        successor.write(0, NEW_BLOCK)
    block = successor.read(0, BLOCK_SIZE)
    successor.close()
    if block == OLD_BLOCK:
        pytest.fail("the old write replaced the new one")
    assert block == NEW_BLOCK


def test_write_before_a_disconnect_request_is_executed_after_a_close(cluster, library):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    with leave_input_in_paused_agent(config_path, WRITE_AND_DISCONNECT):
        reader = Host(library, config_path)
    assert reader.read(0, BLOCK_SIZE) == OLD_BLOCK
    reader.close()


def test_refused_write_before_a_disconnect_request_is_executed_after_a_close(cluster, library):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    other_writer = Host(library, config_path)
    with run_agent(config_path) as get_uri:
        with connect_client(config_path) as (client, agent_id):
            time.sleep(0.5)  # Without this delay, the agent rarely reaches the tested order.
            other_writer.write(0, NEW_BLOCK)  # The home refuses the agent's next write once.
            with contextlib.ExitStack() as pauses:
                for name in cluster.get_node_names("controller"):
                    pauses.enter_context(cluster.pause_node(name))
                client.sendall(encode_command(WRITE, 0, BLOCK_SIZE) + OLD_BLOCK)
                time.sleep(0.05)  # The agent sends the write.
                pause_agent(agent_id)
            time.sleep(0.1)  # The refusal reaches the agent before the request to disconnect.
            client.sendall(encode_command(DISCONNECT))
        os.kill(agent_id, signal.SIGCONT)
        Disk(get_uri("disk")).write(NEW_BLOCK, VOLUME_SIZE - BLOCK_SIZE)
    assert other_writer.read(0, BLOCK_SIZE) == OLD_BLOCK
    other_writer.close()


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception,
                   reason="a close drops the writes that wait for their announcement to siblings")
def test_writes_before_a_disconnect_request_are_executed_beside_an_idle_sibling(cluster):
    cluster.create_volume("disk", VOLUME_SIZE)
    config_path = cluster.create_host("db-1", "disk")
    offsets = range(BLOCK_SIZE, 33 * BLOCK_SIZE, BLOCK_SIZE)
    commands = b"".join(encode_command(WRITE, offset, BLOCK_SIZE) + OLD_BLOCK for offset in offsets)
    with run_agent(config_path) as get_uri:
        sibling = Disk(get_uri("disk"))
        with connect_client(config_path) as (client, _):
            client.sendall(commands + encode_command(DISCONNECT))
        try:
            wait_until(lambda: all(sibling.read(BLOCK_SIZE, offset) == OLD_BLOCK
                                   for offset in offsets), "the writes before NBD_CMD_DISC", 5)
        except TimeoutError as error:
            pytest.fail(str(error))
