"""NBD clients that may return after their name was to be reused, or after an accepted loss."""

import contextlib
import os
import socket
import struct
import subprocess
import sys
from urllib.parse import urlsplit

import nbd
import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import read_agent_log, run_agent
from test_data_loss import lose_all_caches
from volume_data import BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, create_filled_volume, open_disk, run_tool

HANDSHAKE = struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"disk")
HANDSHAKE_REPLY_SIZE = 18 + 10
CONNECT_PROGRAM = "import socket, sys; socket.socket(fileno=0).connect(sys.argv[1])"
PROXY_PROGRAM = """
import select, socket, sys
client, server = socket.socket(fileno=0), socket.socket(socket.AF_UNIX)
server.connect(sys.argv[1])
while True:
    for source in select.select([client, server], [], [])[0]:
        (server if source is client else client).sendall(source.recv(4096))
"""
CRASH_PROGRAM = """
import nbd, os, sys
handles = [nbd.NBD() for _ in range(4)]
for handle in handles:
    handle.connect_uri(sys.argv[1])
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def exchange_handshake(client):
    client.sendall(HANDSHAKE)
    assert len(client.recv(HANDSHAKE_REPLY_SIZE, socket.MSG_WAITALL)) == HANDSHAKE_REPLY_SIZE


def close_without_disconnect(client):
    client.shutdown(socket.SHUT_WR)
    assert client.recv(1) == b""


@contextlib.contextmanager
def run_crashing_client(uri):
    with subprocess.Popen([sys.executable, "-c", CRASH_PROGRAM, uri], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"\n"
        yield


def reuse_name(cluster, expected_status=0):
    return cluster.run_command("volume", "create", "disk", "--size", MIB,
                               expected_status=expected_status)


def wait_for_disconnection(cluster):
    wait_until(lambda: not cluster.run_query("volume", "show", "disk")["attached_hosts"],
               "the end of every connection")


def assert_name_reserved_until_detach(cluster):
    cluster.run_command("volume", "rename", "disk", "old")
    assert "volume detach disk" in reuse_name(cluster, expected_status=1).stderr
    cluster.run_command("volume", "detach", "disk")
    reuse_name(cluster)


def test_tcp_client_that_only_closes_keeps_its_name_beside_other_clients(cluster):
    cluster.create_volume("disk", MIB)
    address = urlsplit(cluster.get_node("agent").nbd_uri)
    with socket.create_connection((address.hostname, address.port)) as client:
        exchange_handshake(client)
        close_without_disconnect(client)
    run_tool("qemu-io", "--format=raw", "--cmd", "write 0 4k", cluster.get_volume_uri("disk"))
    assert_name_reserved_until_detach(cluster)


@pytest.mark.parametrize("connector", ["client", "exited_process"])
def test_running_unix_client_that_only_closes_keeps_its_name(cluster, connector):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    socket_path = os.fspath(config_path.with_suffix(".sock"))
    with run_agent(config_path), socket.socket(socket.AF_UNIX) as client:
        if connector == "client":
            client.connect(socket_path)
        else:
            subprocess.run([sys.executable, "-c", CONNECT_PROGRAM, socket_path], stdin=client,
                           check=True)
        exchange_handshake(client)
        close_without_disconnect(client)
        assert_name_reserved_until_detach(cluster)


@pytest.mark.parametrize("does_agent_restart", [False, True])
def test_exited_unix_client_keeps_its_name_until_one_detach(cluster, does_agent_restart):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    with contextlib.ExitStack() as agent:
        uri = agent.enter_context(run_agent(config_path))("disk")
        with run_crashing_client(uri):
            if does_agent_restart:
                agent.close()
        if does_agent_restart:
            agent.enter_context(run_agent(config_path))
        run_tool("qemu-io", "--format=raw", "--cmd", "write 0 4k", uri)
        wait_for_disconnection(cluster)
        cluster.run_command("volume", "rename", "disk", "old")
        reuse_name(cluster, expected_status=1)
        assert len(cluster.run_query("volume", "detach", "disk")["marks"]) == 1
        reuse_name(cluster)


def test_second_client_of_a_process_leaves_the_name_of_the_first_reserved(cluster):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    with run_agent(config_path) as get_uri:
        idle_disk = Disk(get_uri("disk"))
        idle_disk.read(BLOCK_SIZE)
    with run_agent(config_path) as get_uri:
        for _ in range(2):
            disk = Disk(get_uri("disk"))
            disk.write(b"x" * BLOCK_SIZE)
            disk.handle.shutdown()
        assert_name_reserved_until_detach(cluster)


def test_disconnection_of_a_client_that_has_reconnected_by_a_pinned_name_leaves_nothing(cluster):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    pinned_name = cluster.run_command("volume", "attach", "disk").stdout.strip()
    with run_agent(config_path) as get_uri:
        disk = Disk(get_uri(pinned_name))
    with run_agent(config_path) as get_uri:
        disk = Disk(get_uri(pinned_name))
        disk.write(b"x" * BLOCK_SIZE)
        disk.handle.shutdown()
        wait_for_disconnection(cluster)
        assert cluster.run_query("volume", "detach", "disk")["marks"] == []
        cluster.run_command("volume", "rename", "disk", "old")
        reuse_name(cluster)


@contextlib.contextmanager
def run_proxy(config_path):
    """Yields a client's socket to a new proxy process for the agent, and then kills the proxy."""
    client, proxy_end = socket.socketpair()
    with client, proxy_end, subprocess.Popen(
            [sys.executable, "-c", PROXY_PROGRAM, config_path.with_suffix(".sock")],
            stdin=proxy_end) as proxy:
        try:
            yield client
        finally:
            proxy.kill()


def test_client_of_an_exited_proxy_cannot_reconnect_after_a_recovery(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    config_path = cluster.create_host("host", "disk")
    with run_agent(config_path), run_proxy(config_path) as client:
        exchange_handshake(client)
    lose_all_caches(cluster)
    cluster.run_command("recover", "--all", "--accept-data-loss")
    with run_agent(config_path), run_proxy(config_path) as client:
        client.sendall(HANDSHAKE)
        wait_until(lambda: "accepted loss" in read_agent_log(config_path), "the refusal")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 2, 0))
        assert len(client.recv(HANDSHAKE_REPLY_SIZE, socket.MSG_WAITALL)) < HANDSHAKE_REPLY_SIZE


def test_client_keeps_its_name_through_the_exit_of_its_proxy(cluster):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    with run_agent(config_path):
        with run_proxy(config_path) as client:
            exchange_handshake(client)
        cluster.run_command("volume", "rename", "disk", "old")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: reuse_name(cluster, None).returncode == 0, "the name", 5)
            pytest.fail("the name of a client that may reconnect was released")
        cluster.run_command("volume", "detach", "disk")
        reuse_name(cluster)


def test_detach_erases_only_ended_connections_of_known_names(cluster):
    cluster.create_volume("disk", MIB)
    address = urlsplit(cluster.get_node("agent").nbd_uri)
    with socket.create_connection((address.hostname, address.port)) as client:
        exchange_handshake(client)
        result = cluster.run_command("volume", "detach", "disk", expected_status=1)
        assert "still connected" in result.stderr
        close_without_disconnect(client)
    wait_for_disconnection(cluster)
    assert cluster.get_error("volume", "detach", "disk", "missing")["code"] == "not_found"
    assert_name_reserved_until_detach(cluster)


def test_detach_finds_the_marks_of_deleted_volumes_without_their_names(cluster):
    cluster.run_command("volume", "create", "disk", "kept", "connected", "--size", MIB)
    disks = [open_disk(cluster, name) for name in ("disk", "kept")]
    cluster.kill_nodes("agent")
    cluster.start()
    disks.append(open_disk(cluster, "connected"))
    cluster.run_command("volume", "delete", "disk")
    cluster.run_command("volume", "delete", "connected", "--detach")
    for arguments in ([], ["--deleted", "kept"]):
        cluster.run_command("volume", "detach", *arguments, expected_status=2)
    reuse_name(cluster, expected_status=1)
    marks = cluster.run_query("volume", "detach", "--deleted")["marks"]
    assert [(mark["export_name"], mark["is_erased"]) for mark in marks] == [("disk", True)]
    reuse_name(cluster)
    assert cluster.get_error("volume", "create", "connected", "--size", MIB)["code"] == "in_use"
    assert len(cluster.run_query("volume", "detach", "kept")["marks"]) == 1


def test_detach_names_the_session_of_a_dead_agent(cluster):
    cluster.create_volume("disk", MIB)
    with run_agent(cluster.create_host("host", "disk")) as get_uri:
        disk = Disk(get_uri("disk"))
        disk.read(BLOCK_SIZE)
    result = cluster.run_command("volume", "detach", "disk", expected_status=1)
    assert "'symblock session close' for \"host\"" in result.stderr
    cluster.run_command("session", "close", "host")
    assert_name_reserved_until_detach(cluster)


def test_tcp_client_that_was_away_during_a_recovery_cannot_reconnect(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    disk = open_disk(cluster, "disk", "controller-1")
    disk.write(b"x" * BLOCK_SIZE)
    lose_all_caches(cluster)
    cluster.run_command("recover", "--all", "--accept-data-loss")
    with pytest.raises(nbd.Error, match="policy"):
        open_disk(cluster, "disk", "controller-1")
    cluster.run_command("volume", "detach", "disk")
    assert open_disk(cluster, "disk", "controller-1").read(BLOCK_SIZE) != b"x" * BLOCK_SIZE


def test_client_outside_the_agents_pid_namespace_cannot_reconnect_after_a_recovery(start_cluster):
    prefix = ["unshare", "--user", "--map-root-user", "--pid", "--kill-child"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("this machine does not allow a PID namespace")
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    with run_agent(cluster.create_host("host", "disk"), prefix=prefix) as get_uri:
        disk = Disk(get_uri("disk"))
        disk.write(b"x" * BLOCK_SIZE)
        cluster.run_command("session", "close", "host")
        lose_all_caches(cluster)
        cluster.run_command("recover", "--all", "--accept-data-loss")
        with pytest.raises(nbd.Error, match="policy"):
            Disk(get_uri("disk"))


def test_recover_refuses_while_a_process_that_has_reconnected_twice_is_attached(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    config_path = cluster.create_host("host", "disk")
    with run_agent(config_path) as get_uri:
        disks = [Disk(get_uri("disk"))]
    lose_all_caches(cluster)
    wait_until(lambda: cluster.get_status()["slices"]["without_home"] == 0, "every slice's home")
    for _ in range(2):
        with run_agent(config_path) as get_uri:
            disks.append(Disk(get_uri("disk")))
            result = cluster.run_command("recover", "--all", "--accept-data-loss",
                                         expected_status=1)
            assert "volume 'disk': host" in result.stderr


def test_recover_refuses_under_a_tcp_client_that_has_reconnected(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", MIB)
    address = urlsplit(cluster.get_node("agent").nbd_uri)
    with socket.create_connection((address.hostname, address.port)) as client:
        exchange_handshake(client)
        close_without_disconnect(client)
    lose_all_caches(cluster)
    with socket.create_connection((address.hostname, address.port)) as client:
        exchange_handshake(client)
        result = cluster.run_command("recover", "--all", "--accept-data-loss", expected_status=None)
        assert result.returncode == 1
