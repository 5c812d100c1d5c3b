"""Credentials, grants and fences, through the command line, the C library, NBD and etcd."""

import contextlib
import errno
import os
import re
import socket
import ssl
import subprocess
import tomllib
import urllib.parse

import nbd
import pytest

from harness import find_binary, wait_until
from harness.disk import Disk
from harness.etcd import post_etcd_request, read_etcd_members
from library_host import Host, expect_error
from native_client import SESSION_CLOSED, NativeClient, get_shard_address
from volume_data import BLOCK_SIZE, MIB, assert_contents, create_filled_volume, open_disk


def run_refused(cluster, *arguments):
    return cluster.run_command(*arguments, expected_status=1).stderr


def copy_config(source_path, name, **values):
    """Returns the path of a private copy in which each key of values is replaced."""
    text = source_path.read_text()
    for key, value in values.items():
        text = re.sub(rf"^{key} = .*$", "" if value is None else f"{key} = {value!r}", text,
                      flags=re.MULTILINE)
    path = source_path.with_name(name)
    path.touch(0o600)
    path.write_text(text)
    return path


def test_wrong_and_revoked_credentials_are_refused(cluster):
    host_path = cluster.create_host("db-1")
    cluster.create_host("db-2")
    for source_path, values in [(cluster.config_path, {"key": "ab" * 32}),
                                (host_path, {"host_name": "db-2"}),
                                (host_path, {"role": "administrator", "key_version": None})]:
        path = copy_config(source_path, "wrong.toml", **values)
        assert "authentication failed" in run_refused(cluster, "volume", "list", "--config", path)
    assert "needs an administrator's client file" in run_refused(
        cluster, "volume", "create", "disk", "--size", "1M", "--config", host_path)

    assert "already exists" in run_refused(cluster, "host", "rekey", "db-1", "-o", host_path)
    cluster.run_command("volume", "list", "--config", host_path)
    new_path = cluster.directory / "new.toml"
    cluster.run_command("host", "rekey", "db-1", "-o", new_path)
    assert "has a newer key" in run_refused(cluster, "volume", "list", "--config", host_path)
    cluster.run_command("volume", "list", "--config", new_path)
    cluster.run_command("host", "delete", "db-1")
    cluster.run_command("host", "create", "db-1", "-o", cluster.directory / "third.toml")
    assert "was deleted" in run_refused(cluster, "volume", "list", "--config", new_path)


def test_new_cluster_key_revokes_all_keys_and_keeps_the_data(start_cluster):
    cluster = start_cluster(etcd_members=3)
    data = create_filled_volume(cluster, "disk", MIB)
    old_paths = [copy_config(cluster.config_path, "old.toml"), cluster.create_host("db-1", "disk")]
    arguments = ["cluster", "rekey", "--cluster-file", cluster.directory / "cluster.toml",
                 "--revoke-all-keys"]
    assert "must be stopped first: controller-1" in run_refused(cluster, *arguments)
    cluster.stop()
    cluster.run_command(*arguments)
    cluster.start()
    for path in old_paths:
        assert "authentication failed" in run_refused(cluster, "volume", "list", "--config", path)
    new_path = cluster.directory / "new.toml"
    cluster.run_command("host", "rekey", "db-1", "-o", new_path)
    cluster.run_command("volume", "show", "disk", "--config", new_path)
    assert_contents(cluster, "disk", data)


def test_key_files_are_private(cluster):
    key_path = cluster.directory / "cluster.key"
    cluster_path = cluster.directory / "cluster.toml"
    for path, command in [
            (cluster.create_host("db-1"), ["volume", "list", "--config"]),
            (cluster.config_path, ["volume", "list", "--config"]),
            (key_path, ["run", "pool", "pool-1", "--cluster-file"])]:
        assert path.stat().st_mode & 0o777 == 0o600
        path.chmod(0o644)
        message = run_refused(cluster, *command, cluster_path if path == key_path else path)
        assert f"chmod 600 {path}" in message
    key = tomllib.loads(key_path.read_text())["key"].encode()
    paths = cluster.directory.glob("*.*")
    assert [path for path in paths if key in path.read_bytes()] == [key_path]


def test_host_reaches_only_its_grants(cluster, library):
    data = create_filled_volume(cluster, "disk", MIB)
    cluster.create_volume("other", MIB)
    config_path = cluster.create_host("db-1")
    cluster.create_host("db-2", "other")
    with expect_error(errno.EACCES, "'disk' is not granted to host 'db-1'"):
        Host(library, config_path)

    cluster.run_command("host", "grant", "db-1", "disk", "--read-only")
    for noun, name in [("volume", "disk"), ("host", "db-1")]:
        rows = cluster.run_query(noun, "list", "--config", config_path)
        assert [row["name"] for row in rows] == [name]
    assert "not granted" in run_refused(cluster, "volume", "show", "other", "--config", config_path)
    host = Host(library, config_path)
    assert host.read(0, BLOCK_SIZE) == data[:BLOCK_SIZE]
    with expect_error(errno.EACCES, "no grant"):
        host.write(0, bytes(BLOCK_SIZE))
    assert_contents(cluster, "disk", data)

    cluster.run_command("host", "grant", "db-1", "disk")
    # The old handle may still hold a write from the time of the read-only grant.
    with expect_error(errno.EACCES, "no grant"):
        host.write(0, bytes(BLOCK_SIZE))
    host.close()
    host = Host(library, config_path)
    host.write(0, bytes(BLOCK_SIZE))
    cluster.run_command("host", "revoke", "db-1", "disk")
    with expect_error(errno.EACCES, "no grant"):
        host.read(0, BLOCK_SIZE)
    host.close()


def test_host_cannot_use_the_session_of_another(cluster):
    create_filled_volume(cluster, "disk", MIB)
    volume_id = cluster.run_query("volume", "show", "disk")["id"]
    client = NativeClient(get_shard_address(cluster), cluster.create_host("db-1", "disk"))
    # This range includes the open sessions of the agent and of the controllers.
    for version in range(1, cluster.get_status()["map_version"] + 1):
        for index in range(4):
            assert client.request_read(version << 32 | index, volume_id) == SESSION_CLOSED


def test_volume_has_one_writer_unless_it_is_shared(cluster):
    cluster.create_volume("disk", MIB)
    cluster.create_host("db-1", "disk")
    cluster.create_host("db-2")
    assert 'host "db-1" can write volume "disk"' in run_refused(cluster, "host", "grant", "db-2",
                                                                "disk")
    cluster.run_command("host", "grant", "db-2", "disk", "--read-only")
    cluster.run_command("host", "grant", "db-2", "disk", "--shared")
    assert [host["read_write_volumes"] for host in cluster.run_query("host", "list")] == [
        ["disk"], ["disk"]]
    cluster.run_command("volume", "delete", "disk", "--accept-data-loss", "--detach")
    cluster.create_volume("disk", MIB)
    assert [host["read_write_volumes"] for host in cluster.run_query("host", "list")] == [[], []]


def test_fenced_host_does_no_io_until_it_is_unfenced(cluster, library):
    data = create_filled_volume(cluster, "disk", MIB)
    config_path = cluster.create_host("db-1", "disk")
    host = Host(library, config_path)
    cluster.run_command("host", "fence", "db-1")
    with expect_error(errno.ESHUTDOWN, "closed"):
        host.write(0, bytes(BLOCK_SIZE))
    host.close()
    cluster.stop()
    cluster.start()
    with expect_error(errno.EACCES, "fenced"):
        Host(library, config_path)
    assert_contents(cluster, "disk", data)

    cluster.run_command("host", "unfence", "db-1")
    host = Host(library, config_path)
    host.write(0, bytes(BLOCK_SIZE))
    host.close()


@contextlib.contextmanager
def run_host_agent(cluster, config_path):
    """Yields the paths of the agent's socket and of its log."""
    socket_path, log_path = cluster.directory / "s", cluster.directory / "host-agent.log"
    with log_path.open("w") as log, subprocess.Popen(
            [find_binary(), "run", "agent", "--config", config_path, "--socket", socket_path],
            stderr=log) as agent:
        try:
            wait_until(lambda: "serving NBD" in log_path.read_text(), "the agent to listen")
            yield socket_path, log_path
        finally:
            agent.kill()


def test_agent_of_a_host_serves_its_grants_on_a_private_socket(cluster):
    data = create_filled_volume(cluster, "disk", MIB)
    cluster.create_volume("other", MIB)
    with run_host_agent(cluster, cluster.create_host("db-1", "disk")) as (socket_path, _):
        uri = f"nbd+unix:///disk?socket={socket_path}"
        assert socket_path.stat().st_mode & 0o777 == 0o600
        with pytest.raises(nbd.Error, match="policy"):
            Disk(uri.replace("///disk", "///other"))
        disk = Disk(uri)
        cluster.run_command("host", "fence", "db-1")
        with pytest.raises(nbd.Error):
            disk.write(bytes(BLOCK_SIZE))
        cluster.run_command("host", "unfence", "db-1", "--detach")
        assert Disk(uri).read(MIB) == data


def test_agent_logs_that_its_key_was_replaced(cluster):
    create_filled_volume(cluster, "disk", MIB)
    with run_host_agent(cluster, cluster.create_host("db-1", "disk")) as (socket_path, log_path):
        disk = Disk(f"nbd+unix:///disk?socket={socket_path}")
        disk.read(BLOCK_SIZE)
        cluster.run_command("host", "rekey", "db-1", "-o", cluster.directory / "new.toml")
        with pytest.raises(nbd.Error):
            disk.write(bytes(BLOCK_SIZE))
        wait_until(lambda: "was deleted or has a newer key" in log_path.read_text(), "the reason")


def connect_nbd(cluster, node_name, source_address, volume_name):
    uri = urllib.parse.urlparse(cluster.get_node(node_name).nbd_uri)
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.set_export_name(volume_name or "")
    handle.set_opt_mode(volume_name is None)
    stream = socket.create_connection((uri.hostname, uri.port), source_address=(source_address, 0))
    handle.connect_socket(stream.detach())
    return handle


@pytest.mark.parametrize("node_name", ["agent", "controller-1"])
def test_nbd_clients_act_as_the_hosts_of_their_addresses(cluster, node_name):
    for name in ("first", "second", "shared"):
        cluster.create_volume(name, MIB)
    cluster.create_host("db-1", "first")
    cluster.create_host("db-2", "second")
    cluster.run_command("host", "grant", "db-1", "shared", "--read-only")
    cluster.stop()
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("trust_loopback_nbd = true", "") + "".join(
        f"[[nbd_client]]\naddress = '127.0.1.{number}'\nhost = 'db-{number}'\n"
        for number in (1, 2)))
    cluster.start()

    with pytest.raises(nbd.Error):
        open_disk(cluster, "first", node_name)
    names = []
    connect_nbd(cluster, node_name, "127.0.1.1", None).opt_list(lambda name, _: names.append(name))
    assert names == ["first", "shared"]
    with pytest.raises(nbd.Error, match="policy"):
        connect_nbd(cluster, node_name, "127.0.1.1", "second")
    shared = connect_nbd(cluster, node_name, "127.0.1.1", "shared")
    assert shared.is_read_only()
    with pytest.raises(nbd.Error) as raised:
        shared.pwrite(b"x" * BLOCK_SIZE, 0)
    assert raised.value.errnum == errno.EPERM

    data = os.urandom(BLOCK_SIZE)
    first = connect_nbd(cluster, node_name, "127.0.1.1", "first")
    second = connect_nbd(cluster, node_name, "127.0.1.2", "second")
    first.pwrite(data, 0)
    cluster.run_command("host", "fence", "db-1")
    with pytest.raises(nbd.Error):
        first.pwrite(bytes(BLOCK_SIZE), 0)
    with pytest.raises(nbd.Error, match="policy"):
        connect_nbd(cluster, node_name, "127.0.1.1", "first")
    second.pwrite(data, 0)
    cluster.run_command("host", "unfence", "db-1", "--detach")
    assert connect_nbd(cluster, node_name, "127.0.1.1", "first").pread(BLOCK_SIZE, 0) == data


def test_node_of_another_cluster_or_with_another_key_is_refused(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster()
    data = create_filled_volume(cluster, "disk", MIB)
    controllers = tomllib.loads(cluster.config_path.read_text())["controllers"]
    path = copy_config(other_cluster.config_path, "wrong.toml", controllers=controllers)
    assert "belongs to cluster" in run_refused(cluster, "volume", "list", "--config", path)

    key_path = cluster.directory / "cluster.key"
    original_text = key_path.read_text()
    other_text = (other_cluster.directory / "cluster.key").read_text()
    cluster.kill_nodes("controller-1")
    cluster.wait_for_state("controller-1", "down")
    key_path.write_text(other_text)
    assert "of another cluster" in run_refused(cluster, "start", "--dir", cluster.directory,
                                               "controller-1")
    key_path.write_text(original_text.replace(tomllib.loads(original_text)["key"],
                                              tomllib.loads(other_text)["key"]))
    cluster.start_node("controller-1")
    log_path = cluster.directory / cluster.get_node("controller-1").log_path
    wait_until(lambda: "SSL" in log_path.read_text(), "a failed TLS handshake with etcd")
    assert cluster.get_node_status("controller-1")["state"] == "down"
    assert_contents(cluster, "disk", data)


def test_etcd_serves_only_certificates_of_its_cluster(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster()
    assert post_etcd_request(cluster.directory, "etcd-1", "maintenance/status", {})
    member = read_etcd_members(cluster.directory)["etcd-1"]
    for port in (member["client_port"], member["peer_port"]):
        for has_certificate in (False, True):
            context = ssl.create_default_context(cafile=cluster.directory / "etcd-1/tls/ca.crt")
            if has_certificate:
                context.load_cert_chain(other_cluster.directory / "etcd-1/tls/member.crt",
                                        other_cluster.directory / "etcd-1/tls/member.key")
            with (socket.create_connection((member["address"], port), 30) as stream,
                  pytest.raises(ssl.SSLError, match="ALERT")):
                context.wrap_socket(stream, server_hostname=member["address"]).recv(1)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a client as another user")
@pytest.mark.parametrize("node_name", ["agent", "controller-1"])
def test_loopback_nbd_refuses_other_users(cluster, node_name):
    cluster.create_volume("disk", MIB)
    command = ["nbdinfo", "--size", cluster.get_volume_uri("disk", node_name)]
    assert subprocess.check_output(command, text=True) == f"{MIB}\n"
    assert subprocess.run(command, user=65534, cwd="/", capture_output=True).returncode == 1
    log_path = cluster.directory / cluster.get_node(node_name).log_path
    wait_until(lambda: "the client runs as user 65534" in log_path.read_text(), "the refusal")


def test_a_misspelled_key_name_does_not_reveal_the_key(cluster):
    text = cluster.config_path.read_text()
    path = copy_config(cluster.config_path, "misspelled.toml")
    path.write_text(text.replace("\nkey =", "\nKey ="))
    message = run_refused(cluster, "status", "--config", path)
    assert 'Key = "...": unknown key' in message and tomllib.loads(text)["key"] not in message
