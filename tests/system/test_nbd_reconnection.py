"""NBD clients that reconnect: to another server, or by a name that has changed."""

import contextlib
import os
import socket
import struct
import subprocess

import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import run_agent
from volume_data import (BLOCK_SIZE, LONG_FAILURE_TIMEOUT, MIB, detach_after_last_request,
                         open_disk, run_tool)

OLD_BLOCK = b"a" * BLOCK_SIZE
NEW_BLOCK = b"b" * BLOCK_SIZE


def find_uninvolved_controller(cluster):
    """Returns the controller that has no copy of the first block of the volume "disk"."""
    location = cluster.locate_offset("disk", 0)
    return min({*cluster.get_node_names("controller")} - {location["home"], *location["mirrors"]})


def assert_name_reserved(cluster, *arguments):
    assert '"disk" is in use' in cluster.run_command("volume", *arguments, expected_status=1).stderr


@pytest.mark.parametrize("old_role", ["controller", "agent"])
def test_write_in_a_paused_servers_socket_precedes_later_writes(start_cluster, old_role):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)
    cluster.create_volume("disk", MIB)
    old_server = "agent" if old_role == "agent" else find_uninvolved_controller(cluster)
    old_disk = open_disk(cluster, "disk", old_server)
    old_disk.write(bytes(BLOCK_SIZE))
    home = cluster.locate_offset("disk", 0)["home"]
    with cluster.pause_node(old_server):
        old_cookie = old_disk.submit_write(OLD_BLOCK, 0)
        disk = open_disk(cluster, "disk", home)
        cookie = disk.submit_write(NEW_BLOCK, 0)
        assert not disk.poll_request(cookie, 0.5)
    old_disk.wait_for_request(old_cookie)
    disk.wait_for_request(cookie)
    assert disk.read(BLOCK_SIZE) == NEW_BLOCK


def test_write_of_a_closed_connection_replaces_none_of_an_open_one(start_cluster):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)
    cluster.create_volume("disk", MIB)
    old_disk = open_disk(cluster, "disk")
    old_disk.write(bytes(BLOCK_SIZE))
    disk = open_disk(cluster, "disk", "controller-1")
    disk.write(bytes(BLOCK_SIZE), BLOCK_SIZE)
    with cluster.pause_node("agent"):
        old_disk.submit_write(OLD_BLOCK, 0)
        # As QEMU and Linux do before they reconnect.
        with socket.socket(fileno=os.dup(old_disk.handle.aio_get_fd())) as old_socket:
            old_socket.shutdown(socket.SHUT_RDWR)
        disk.write(NEW_BLOCK)
    detach_after_last_request(cluster, "disk")
    assert disk.read(BLOCK_SIZE) == NEW_BLOCK


def test_write_of_an_unaccepted_connection_does_not_outlast_an_eviction(cluster):
    cluster.create_volume("disk", MIB)
    old_server = find_uninvolved_controller(cluster)
    host, port = cluster.get_node(old_server).nbd_uri.removeprefix("nbd://").split(":")
    with cluster.pause_node(old_server):
        old_socket = socket.create_connection((host, port), timeout=60)
        old_socket.sendall(struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"disk")
                           + struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, BLOCK_SIZE) + OLD_BLOCK)
        disk = open_disk(cluster, "disk")
        cluster.wait_for_state(old_server, "down")
        disk.write(NEW_BLOCK)
    with old_socket, old_socket.makefile("rb") as replies, contextlib.suppress(ConnectionError):
        replies.read(18 + 10 + 16)  # The greeting, the export, and the write's reply or the end.
    assert disk.read(BLOCK_SIZE) == NEW_BLOCK


def test_a_hosts_new_connection_does_not_wait_for_unrelated_servers(start_cluster):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)
    cluster.create_volume("disk", MIB)
    with (run_agent(cluster.create_host("host", "disk")) as get_uri, cluster.pause_node("agent")):
        Disk(get_uri("disk")).write(OLD_BLOCK)
        with cluster.pause_node(find_uninvolved_controller(cluster)):
            disk = Disk(get_uri("disk"))
            disk.write(NEW_BLOCK)
            assert disk.read(BLOCK_SIZE) == NEW_BLOCK


def test_client_keeps_its_renamed_volume_through_an_agent_restart(cluster):
    cluster.run_command("volume", "create", "disk", "other", "--size", MIB)
    config_path = cluster.create_host("host", "disk", "other")
    with run_agent(config_path) as get_uri:
        disk = Disk(get_uri("disk"))
        disk.write(OLD_BLOCK)
        cluster.run_command("volume", "rename", "disk", "renamed")
        assert_name_reserved(cluster, "rename", "other", "disk")
    assert_name_reserved(cluster, "rename", "other", "disk")
    with run_agent(config_path) as get_uri:
        # Another process does not count as the client's reconnection.
        run_tool("qemu-io", "--format=raw", "--cmd", "write 64k 4k", get_uri("disk"))
        assert_name_reserved(cluster, "create", "disk", "--size", MIB)
        disk = Disk(get_uri("disk"))
        disk.write(NEW_BLOCK, BLOCK_SIZE)
        assert disk.read(BLOCK_SIZE) == OLD_BLOCK
        disk.handle.shutdown()
        # The first connection may have been another client's in this process.
        assert_name_reserved(cluster, "rename", "other", "disk")
        cluster.run_command("volume", "detach", "disk")
        cluster.run_command("volume", "rename", "other", "disk")
        assert Disk(get_uri("disk")).read(MIB) == bytes(MIB)


def test_name_of_a_deleted_volume_is_reserved_until_its_client_is_detached(cluster):
    cluster.create_volume("disk", MIB)
    disk = open_disk(cluster, "disk", "controller-1")
    disk.write(OLD_BLOCK)
    cluster.kill_nodes("controller-1")
    cluster.wait_for_state("controller-1", "down")
    cluster.run_command("volume", "delete", "disk", "--accept-data-loss")
    assert_name_reserved(cluster, "create", "disk", "--size", MIB)

    assert subprocess.run(["nbdinfo", cluster.get_volume_uri("disk", "controller-2")]).returncode
    log_path = cluster.directory / cluster.get_node("controller-2").log_path
    wait_until(lambda: "volume 'disk' does not exist" in log_path.read_text(), "the log line")
    cluster.run_command("volume", "detach", "disk")
    cluster.create_volume("disk", MIB)
    assert open_disk(cluster, "disk", "controller-2").read(MIB) == bytes(MIB)
