"""An NBD client that reconnects after a fence may repeat writes from before it."""

import contextlib
import shutil
import subprocess

import nbd
import pytest

from harness import wait_until
from host_agent import run_agent
from volume_data import BLOCK_SIZE, MIB


def try_write(uri):
    """Returns a connection that has written a block, or None."""
    handle = nbd.NBD()
    try:
        handle.connect_uri(uri)
        handle.pwrite(bytes(BLOCK_SIZE), 0)
    except nbd.Error:
        return None
    return handle


def get_pid_namespace_prefix():
    """An agent in its own PID namespace knows no client's process."""
    prefix = ["unshare", "--map-root-user", "--pid", "--kill-child"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("this machine does not allow a PID namespace")
    return prefix


@pytest.mark.parametrize("is_client_known", [
    True, pytest.param(False, marks=pytest.mark.xfail(
        strict=True, raises=pytest.fail.Exception,
        reason="an unknown client cannot be told apart from a new one of its host"))])
def test_reconnection_after_a_fence_cannot_use_a_later_grant(cluster, is_client_known):
    for name in ("disk", "other"):
        cluster.create_volume(name, MIB)
    config_path = cluster.create_host("db-1", "disk", "other")
    prefix = [] if is_client_known else get_pid_namespace_prefix()
    with run_agent(config_path, prefix=prefix) as get_uri:
        old_connections = [try_write(get_uri(name)) for name in ("disk", "other")]
        assert all(old_connections)
        cluster.run_command("host", "fence", "db-1")
        cluster.run_command("host", "revoke", "db-1", "disk")
        cluster.run_command("host", "unfence", "db-1")
        cluster.run_command("host", "grant", "db-1", "disk")
        wait_until(lambda: try_write(get_uri("other")), "a reconnection under an unchanged grant")
        if try_write(get_uri("disk")) is not None:
            pytest.fail("the client wrote under a later grant")
        cluster.run_command("volume", "detach", "disk")
        assert try_write(get_uri("disk"))


def test_unknown_client_does_not_end_the_refusal_of_a_known_one(cluster):
    for name in ("disk", "other"):
        cluster.create_volume(name, MIB)
    config_path = cluster.create_host("db-1", "disk", "other")
    with run_agent(config_path) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
    cluster.run_command("host", "revoke", "db-1", "disk")
    cluster.run_command("host", "grant", "db-1", "disk")
    # Each agent has its own socket, because unshare may exit before its child.
    unknown_path = shutil.copy(config_path, config_path.with_name("unknown.toml"))
    cluster.run_command("host", "fence", "db-1")
    cluster.run_command("host", "unfence", "db-1")
    with run_agent(unknown_path, prefix=get_pid_namespace_prefix()) as get_uri:
        try_write(get_uri("disk")).shutdown()
        try_write(get_uri("other")).shutdown()
    with run_agent(config_path) as get_uri:
        assert try_write(get_uri("other"))
        assert try_write(get_uri("disk")) is None


def test_reconnection_cannot_use_the_grant_of_a_recreated_host(cluster):
    for name in ("disk", "other"):
        cluster.create_volume(name, MIB)
    with run_agent(cluster.create_host("db-1", "disk")) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
    cluster.run_command("host", "delete", "db-1")
    for path in cluster.directory.glob("db-1.*"):
        path.unlink()
    with run_agent(cluster.create_host("db-1", "disk", "other")) as get_uri:
        assert try_write(get_uri("other"))
        assert try_write(get_uri("disk")) is None
        cluster.run_command("volume", "detach", "disk")
        assert try_write(get_uri("disk"))


def test_connection_that_its_client_closed_does_not_refuse_a_reconnection(cluster):
    for name in ("disk", "other"):
        cluster.create_volume(name, MIB)
    config_path = cluster.create_host("db-1", "disk", "other")
    with run_agent(config_path) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
        cluster.run_command("host", "revoke", "db-1", "disk")
        cluster.run_command("host", "grant", "db-1", "disk")
        new_connection = try_write(get_uri("disk"))
        assert new_connection
        del old_connection  # Closes its socket without NBD_CMD_DISC.
        new_connection.pwrite(bytes(BLOCK_SIZE), 0)
        assert try_write(get_uri("other"))  # This handshake's update of the map has that close.
    with run_agent(config_path) as get_uri:
        assert try_write(get_uri("other"))  # A write waits until the old sessions are closed.
        assert try_write(get_uri("disk"))


def test_reconnection_after_a_fence_cannot_write_a_shared_volume(cluster):
    for name in ("disk", "other"):
        cluster.create_volume(name, MIB)
    config_path = cluster.create_host("db-1", "disk", "other")
    cluster.create_host("db-2")
    cluster.run_command("host", "grant", "db-2", "disk", "--shared")
    with run_agent(config_path) as get_uri:
        old_connections = [try_write(get_uri(name)) for name in ("disk", "other")]
        assert all(old_connections)
        cluster.run_command("host", "fence", "db-1")
        cluster.run_command("host", "unfence", "db-1")
        wait_until(lambda: try_write(get_uri("other")), "a reconnection to an exclusive volume")
        assert try_write(get_uri("disk")) is None
        cluster.run_command("volume", "detach", "disk")
        assert try_write(get_uri("disk"))


def test_process_that_has_reconnected_opens_its_volumes_under_a_later_grant(cluster):
    """The order of a volume's attachments is random, so one volume would not show a wrong order."""
    names = [f"disk-{index}" for index in range(10)]
    for name in (*names, "other"):
        cluster.create_volume(name, MIB)
    config_path = cluster.create_host("db-1", *names, "other")

    def connect_volumes():
        return [wait_until(lambda: try_write(get_uri(name)), f"a write to {name}", 20)
                for name in names]

    with run_agent(config_path) as get_uri:
        connections = connect_volumes()
    with run_agent(config_path) as get_uri:
        reconnections = connect_volumes()
        connections += connect_volumes()
        for connection in reconnections:
            connection.shutdown()  # The attachment of a reconnection stays, as dropped.
        assert try_write(get_uri("other"))  # This handshake's update of the map has those closes.
    with run_agent(config_path) as get_uri:
        connections += connect_volumes()
        cluster.run_command("host", "revoke", "db-1", *names)
        cluster.run_command("host", "grant", "db-1", *names)
        assert all(connect_volumes())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="unfence renews only the grants of volumes that another host can write")
def test_reconnection_after_a_fence_cannot_write_after_an_administrator(cluster):
    cluster.create_volume("disk", MIB)
    with run_agent(cluster.create_host("db-1", "disk")) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
        cluster.run_command("host", "fence", "db-1")
        assert try_write(cluster.get_volume_uri("disk"))
        cluster.run_command("host", "unfence", "db-1")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: try_write(get_uri("disk")), "a reconnection")
            pytest.fail("the client wrote after the administrator")
