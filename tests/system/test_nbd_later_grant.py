"""An NBD client that reconnects after its host lacked write access may repeat an old write."""

import contextlib
import shutil
import subprocess
import time

import nbd
import pytest

from harness import wait_until
from host_agent import read_agent_log, run_agent
from volume_data import BLOCK_SIZE, MIB, open_disk

REFUSAL = "a client that may be this one opened"
AGENT_PREFIXES = {
    "same_machine": [],
    "pid_namespace": ["unshare", "--map-root-user", "--pid", "--kill-child"],
    "renamed_machine": ["unshare", "--map-root-user", "--uts",
                        "sh", "-c", 'hostname renamed && exec "$@"', "sh"],
}


def try_write(uri):
    """Returns a connection that has written a block, or None if the export is refused."""
    handle = nbd.NBD()
    try:
        handle.connect_uri(uri)
    except nbd.Error as error:
        assert "policy" in str(error)
        return None
    handle.pwrite(bytes(BLOCK_SIZE), 0)
    return handle


def get_agent_prefix(environment):
    prefix = AGENT_PREFIXES[environment]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip(f"this machine does not allow {prefix}")
    return prefix


def list_marks(cluster, *command):
    """Runs `symblock host COMMAND`. Returns the export name and is_erased of each listed mark."""
    return [(mark["export_name"], mark["is_erased"])
            for mark in cluster.run_query("host", *command)["marks"]]


def assert_refused_until_detach(cluster, uri):
    assert try_write(uri) is None
    cluster.run_command("volume", "detach", "disk")
    assert try_write(uri)


@pytest.fixture(name="config_path")
def create_host(cluster):
    """The client file of "db-1", which can write "disk" and "other"."""
    for name in ("disk", "other"):
        cluster.create_volume(name, MIB)
    return cluster.create_host("db-1", "disk", "other")


@contextlib.contextmanager
def run_qemu_client(config_path, export_name):
    """Yields a qemu-io that has lost its agent, and whose second write waits for a reconnection."""
    options = (f"driver=nbd,export={export_name},reconnect-delay=600,server.type=unix,"
               f"server.path={config_path.with_suffix('.sock')}")
    with contextlib.ExitStack() as stack:
        with run_agent(config_path):
            client = stack.enter_context(subprocess.Popen(
                ["qemu-io", "--image-opts", options], stdin=subprocess.PIPE,
                stdout=subprocess.PIPE, text=True, bufsize=1))
            stack.callback(client.kill)
            client.stdin.write("write -P 1 0 4k\n")
            assert "wrote" in client.stdout.readline()
        client.stdin.write("write -P 2 0 4k\n")
        time.sleep(0.5)
        yield client


def write_as_administrator(cluster):
    open_disk(cluster, "disk").write(b"\3" * BLOCK_SIZE)


def rekey_host(cluster, config_path):
    config_path.unlink()
    cluster.run_command("host", "rekey", "db-1", "--output", config_path)
    write_as_administrator(cluster)


def fence_host(cluster, _config_path):
    cluster.run_command("host", "fence", "db-1")
    write_as_administrator(cluster)
    cluster.run_command("host", "unfence", "db-1")


def revoke_grant(cluster, _config_path):
    cluster.run_command("host", "revoke", "db-1", "disk")
    write_as_administrator(cluster)
    cluster.run_command("host", "grant", "db-1", "disk")


def replace_host(cluster, config_path):
    cluster.run_command("host", "delete", "db-1", "--detach")
    write_as_administrator(cluster)
    cluster.create_host("renamed", "disk").replace(config_path)


@pytest.mark.parametrize("is_pinned", [False, True])
@pytest.mark.parametrize("interrupt_access", [rekey_host, fence_host, revoke_grant, replace_host])
def test_qemu_repeats_no_write_over_an_administrators(cluster, config_path, interrupt_access,
                                                      is_pinned):
    name = cluster.run_query("volume", "attach", "disk")["export_name"] if is_pinned else "disk"
    with run_qemu_client(config_path, name):
        interrupt_access(cluster, config_path)
        with run_agent(config_path):
            refusal = "is older than" if is_pinned else REFUSAL
            wait_until(lambda: refusal in read_agent_log(config_path), "QEMU's reconnection")
            assert open_disk(cluster, "disk").read(BLOCK_SIZE) == b"\3" * BLOCK_SIZE


@pytest.mark.parametrize("case", ["restart", "pinned_restart", "mistaken_fence"])
def test_qemu_continues(cluster, config_path, case):
    name = "disk"
    if case == "pinned_restart":
        name = cluster.run_query("volume", "attach", "disk")["export_name"]
    with run_qemu_client(config_path, name):
        if case == "mistaken_fence":
            cluster.run_command("host", "fence", "db-1")
            assert list_marks(cluster, "unfence", "db-1", "--detach") == [("disk", True)]
        with run_agent(config_path):
            disk = open_disk(cluster, "disk")
            wait_until(lambda: disk.read(BLOCK_SIZE) == b"\2" * BLOCK_SIZE, "QEMU's write")


@pytest.mark.parametrize("environment", ["same_machine", "pid_namespace"])
def test_reconnection_after_a_fence_cannot_use_a_later_grant(cluster, config_path, environment):
    with run_agent(config_path, prefix=get_agent_prefix(environment)) as get_uri:
        old_connections = [try_write(get_uri(name)) for name in ("disk", "other")]
        assert all(old_connections)
        cluster.run_command("host", "fence", "db-1")
        cluster.run_command("host", "revoke", "db-1", "disk")
        assert list_marks(cluster, "unfence", "db-1", "--detach") == [("other", True)]
        assert list_marks(cluster, "grant", "db-1", "disk") == [("disk", False)]
        assert try_write(get_uri("other"))
        assert_refused_until_detach(cluster, get_uri("disk"))


@pytest.mark.parametrize("environment", ["pid_namespace", "renamed_machine"])
def test_other_client_or_agent_does_not_end_a_refusal(cluster, config_path, environment):
    with run_agent(config_path) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
    cluster.run_command("host", "revoke", "db-1", "disk")
    cluster.run_command("host", "grant", "db-1", "disk")
    # Each agent has its own socket, because unshare may exit before its child.
    other_path = shutil.copy(config_path, config_path.with_name("other.toml"))
    with run_agent(other_path, prefix=get_agent_prefix(environment)) as get_uri:
        assert try_write(get_uri("disk")) is None
        try_write(get_uri("other")).shutdown()
    with run_agent(config_path) as get_uri:
        assert try_write(get_uri("other"))
        assert try_write(get_uri("disk")) is None


def test_reconnection_cannot_use_the_grant_of_a_recreated_host(cluster, config_path):
    with run_agent(config_path) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
    cluster.run_command("host", "fence", "db-1")
    assert list_marks(cluster, "delete", "db-1") == [("disk", False)]
    config_path.unlink()
    with run_agent(cluster.create_host("db-1", "disk", "other")) as get_uri:
        assert try_write(get_uri("other"))
        assert_refused_until_detach(cluster, get_uri("disk"))


def test_connection_from_before_a_revocation_refuses_new_ones_until_it_disconnects(cluster,
                                                                                   config_path):
    """Its client may have given it up, and reconnects to repeat a write."""
    with run_agent(config_path) as get_uri:
        old_connection = try_write(get_uri("disk"))
        cluster.run_command("host", "revoke", "db-1", "disk")
        result = cluster.run_command("host", "grant", "db-1", "disk")
        assert "still connected" in result.stderr and "volume detach" in result.stderr
        assert try_write(get_uri("disk")) is None
        old_connection.shutdown()
        new_connection = wait_until(lambda: try_write(get_uri("disk")), "a new connection")
        del new_connection  # Closes its socket without NBD_CMD_DISC.
    with run_agent(config_path) as get_uri:
        assert try_write(get_uri("disk"))


@pytest.mark.parametrize("is_shared_before_the_fence", [True, False])
def test_reconnection_after_a_fence_cannot_write_a_shared_volume(cluster, config_path,
                                                                 is_shared_before_the_fence):
    cluster.create_host("db-2")
    if is_shared_before_the_fence:
        cluster.run_command("host", "grant", "db-2", "disk", "--shared")
    with run_agent(config_path) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
        cluster.run_command("host", "fence", "db-1")
        assert list_marks(cluster, "unfence", "db-1") == [("disk", False)]
        assert list_marks(cluster, "grant", "db-2", "disk", "--shared") == []
        assert try_write(get_uri("other"))
        assert_refused_until_detach(cluster, get_uri("disk"))


def test_one_grant_detaches_any_number_of_reconnections(cluster):
    names = [f"disk-{index}" for index in range(10)]
    for name in names:
        cluster.create_volume(name, MIB)
    config_path = cluster.create_host("db-1", *names)
    connections = []
    for _ in range(3):
        with run_agent(config_path) as get_uri:
            connections += [try_write(get_uri(name)) for name in names + 32 * names[:1]]
    assert all(connections)
    with run_agent(config_path) as get_uri:
        try_write(get_uri(names[0])).shutdown()  # The old sessions are closed by now.
        cluster.run_command("host", "revoke", "db-1", *names)
        marks = list_marks(cluster, "grant", "db-1", *names, "--detach")
        assert marks == [(name, True) for name in names]
        assert all(try_write(get_uri(name)) for name in names)


def test_reconnection_after_a_fence_cannot_write_after_an_administrator(cluster, config_path):
    with run_agent(config_path) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
        fence_host(cluster, config_path)
        assert_refused_until_detach(cluster, get_uri("disk"))


def test_rekey_detaches_the_old_clients_on_request(cluster, config_path):
    with run_agent(config_path) as get_uri:
        old_connection = try_write(get_uri("disk"))
        assert old_connection
    config_path.unlink()
    assert list_marks(cluster, "rekey", "db-1", "-o", config_path, "--detach") == [("disk", True)]
    with run_agent(config_path) as get_uri:
        assert try_write(get_uri("disk"))
