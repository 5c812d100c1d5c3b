"""Named administrators, their roles and the audit log, through the command line and the library."""

import concurrent.futures
import errno
import hmac
import itertools
import re
import struct
import threading
import tomllib
from pathlib import Path

import pytest

from harness import wait_until
from library_host import Host, expect_error
from native_client import NativeClient, get_shard_address
from test_json_output import COMMAND_LINES
from volume_data import BLOCK_SIZE, MIB, assert_contents, create_filled_volume

DEPLOYMENT_PAGE = Path(__file__).parents[2] / "docs" / "deployment.md"
ROLES = ("viewer", "operator", "administrator")
# A command without an entry needs the role operator.
VIEWER_VERBS = {"list", "show", "status", "top", "locate", "token"}
ADMINISTRATOR_COMMANDS = {"admin", "balancer", "slice", "controller", "pool", "cluster",
                          "volume purge"}
# With these arguments they send no request for a change, so only their output is tested.
UNTESTED_COMMANDS = {"bench", "recover", "replicate", "volume detach", "host secrets"}


def create_administrator(cluster, name, role):
    """Returns the path of its client file."""
    path = cluster.directory / f"{name}.toml"
    assert cluster.run_query("admin", "create", name, "--role", role, "-o", path)["token"]
    return path


def has_command(commands, words):
    return words[0] in commands or " ".join(words[:2]) in commands


def get_required_role(words):
    if VIEWER_VERBS & set(words[:2]):
        return "viewer"
    is_restricted = has_command(ADMINISTRATOR_COMMANDS, words) or "--purge" in words
    return "administrator" if is_restricted else "operator"


def list_audit(cluster, *options):
    return [(entry["administrator"], entry["request"], entry["error_code"])
            for entry in cluster.run_query("audit", "list", *options)]


def test_every_command_needs_its_role(start_cluster, scratch_directory):
    cluster = start_cluster(etcd_members=3)
    target = start_cluster(controllers=2, pool_nodes=2)
    (scratch_directory / "target").symlink_to(target.directory)
    paths = {role: create_administrator(cluster, role, role) for role in ROLES}
    for line in COMMAND_LINES:
        words = line.format(directory=cluster.directory, output=scratch_directory).split()
        if words[0] in ("init", "up", "bench", "etcd"):
            continue
        if words[0] == "down":
            break
        if "--dir" in words:  # It uses the cluster key.
            cluster.run_command(*words)
            continue
        role_index = ROLES.index(get_required_role(words))
        for role in [] if has_command(UNTESTED_COMMANDS, words) else ROLES[:role_index]:
            error = cluster.get_error(*words, "--config", paths[role])
            assert error["code"] == "permission_denied", (line, role, error)
            assert list_audit(cluster, "--limit", 1)[0][::2] == (role, "permission_denied"), line
        cluster.run_query(*words, "--config", paths[ROLES[role_index]])
    assert list_audit(cluster, "--administrator", "viewer", "--outcome", "done") == []


def test_only_an_administrator_recovers_lost_data(cluster):
    create_filled_volume(cluster, "disk", MIB, "write-through")
    paths = [create_administrator(cluster, role, role) for role in ROLES]
    pool_names = cluster.locate_offset("disk", 0)["pool_nodes"]
    cluster.destroy_nodes(*pool_names)
    for name in pool_names:
        cluster.start_node(name)
    wait_until(lambda: cluster.run_query("volume", "show", "disk")["has_lost_data"], "the loss")
    arguments = ["recover", "disk", "--accept-data-loss", "--zero-lost-data", "--config"]
    for path in paths[:2]:
        assert cluster.get_error(*arguments, path)["code"] == "permission_denied"
    assert cluster.run_query("volume", "show", "disk")["has_lost_data"]
    cluster.run_command(*arguments, paths[2])
    assert not cluster.run_query("volume", "show", "disk")["has_lost_data"]


def test_viewer_reads_no_block(cluster, library):
    data = create_filled_volume(cluster, "disk", MIB)
    viewer_path, operator_path, _ = (create_administrator(cluster, role, role) for role in ROLES)
    viewer_path.write_text(viewer_path.read_text().replace("viewer", "administrator"))
    with expect_error(errno.EPERM, "needs the role operator"):
        Host(library, viewer_path)
    # So it cannot use the session of another, either.
    with pytest.raises(Exception, match="needs the role operator"):
        NativeClient(get_shard_address(cluster), viewer_path)
    cluster.run_command("host", "create", "web", "--nqn", "nqn.web", "-o", "-")
    error = cluster.get_error("host", "secrets", "web", "--config", viewer_path)
    assert error["code"] == "permission_denied"
    host = Host(library, operator_path)
    assert host.read(0, BLOCK_SIZE) == data[:BLOCK_SIZE]
    host.close()


def test_no_write_of_a_deleted_administrator_follows_the_deletion(cluster, library):
    cluster.create_volume("disk", MIB)
    path = create_administrator(cluster, "alice", "operator")
    writer, reader = Host(library, path), Host(library, cluster.config_path)
    has_written = threading.Event()

    def write_counters():
        for counter in itertools.count():
            writer.write(0, counter.to_bytes(BLOCK_SIZE))
            has_written.set()

    with concurrent.futures.ThreadPoolExecutor() as executor:
        writes = executor.submit(write_counters)
        assert has_written.wait(30)
        cluster.kill_nodes(cluster.locate_offset("disk", 0)["home"])
        cluster.run_command("admin", "delete", "alice")
        final_block = reader.read(0, BLOCK_SIZE)
        assert isinstance(writes.exception(60), OSError)
    assert reader.read(0, BLOCK_SIZE) == final_block
    reader.close()
    create_administrator(cluster, "other", "operator")
    cluster.run_command("admin", "create", "alice", "--role", "operator", "-o", "-")
    assert "was deleted" in cluster.get_error("status", "--config", path)["message"]


def test_repeated_deletion_waits_for_an_offline_slice(cluster, library):
    cluster.create_volume("disk", MIB)
    writer = Host(library, create_administrator(cluster, "alice", "operator"))
    writer.write(0, b"a" * BLOCK_SIZE)
    writer.close()
    location = cluster.locate_offset("disk", 0)
    cluster.kill_nodes(location["home"], *location["mirrors"])
    cluster.wait_for_health("offline")
    deletion = cluster.start_command("admin", "delete", "alice")
    wait_until(lambda: len(cluster.run_query("admin", "list")) == 1, "the deletion's commit")
    deletion.kill()
    deletion.wait()
    assert cluster.get_error("admin", "delete", "alice")["code"] == "timeout"
    cluster.start()
    assert cluster.get_error("admin", "delete", "alice")["code"] == "not_found"


def test_first_administrator_is_replaced_without_a_stop(cluster, library):
    data = create_filled_volume(cluster, "disk", MIB)
    old_host_path = cluster.create_host("web", "disk")
    assert cluster.get_error("admin", "delete", "admin")["code"] == "in_use"
    old_path = cluster.directory / "old.toml"
    new_path = create_administrator(cluster, "alice", "administrator")
    cluster.config_path.rename(old_path)
    new_path.rename(cluster.config_path)
    assert cluster.run_query("admin", "delete", "admin")["issued_host_keys"] == ["web"]
    assert cluster.get_error("status", "--config", old_path)["code"] == "permission_denied"
    assert_contents(cluster, "disk", data)
    cluster.run_command("volume", "list", "--config", old_host_path)
    # A storage machine may still have the deleted key.
    [ups_command] = set(re.findall(r"symblock (cluster stop --.*)", DEPLOYMENT_PAGE.read_text()))
    ups_command = ups_command.replace("/etc/symblock/client.toml", str(old_path))
    cluster.run_command(*ups_command.replace("/etc/symblock", str(cluster.directory)).split())
    assert cluster.get_status()["is_stopping"]
    cluster.run_command("cluster", "resume")

    host_path = cluster.directory / "new.toml"
    cluster.run_command("host", "rekey", "web", "-o", host_path)
    cluster.stop()
    cluster.start()
    host = Host(library, host_path)
    assert host.read(0, BLOCK_SIZE) == data[:BLOCK_SIZE]
    host.close()
    assert [(row["name"], row["issued_host_key_count"])
            for row in cluster.run_query("admin", "list")] == [("alice", 1)]

    cluster.config_path.unlink()
    cluster_option = f"--cluster-file={cluster.directory / 'cluster.toml'}"
    assert cluster.get_error("admin", "delete", "alice", cluster_option)["code"] == "in_use"
    cluster.run_command("admin", "create", "bob", "--role", "administrator", cluster_option,
                        "-o", cluster.config_path)
    assert list_audit(cluster, "--limit", 1) == [
        ("(cluster key)", 'admin create "bob" --role administrator', None)]


def test_keys_that_a_deleted_administrator_has_issued_are_reported(cluster):
    path = create_administrator(cluster, "alice", "administrator")
    cluster.run_command("admin", "create", "bob", "--role", "viewer", "-o", "-", "--config", path)
    cluster.run_command("host", "create", "web", "--nqn", "nqn.web", "-o", "-", "--config", path)
    cluster.create_host("other")

    def list_creators():
        return {row["name"]: row["creator"] for row in cluster.run_query("admin", "list")}

    def list_key_warnings():
        return [text for text in cluster.get_status()["warnings"] if "host rekey" in text]

    assert list_creators() == {"admin": "(cluster key)", "alice": "admin", "bob": "alice"}
    assert list_key_warnings() == []
    result = cluster.run_query("admin", "delete", "alice")
    assert (result["issued_host_keys"], result["issued_administrator_keys"]) == (["web"], ["bob"])
    assert list_creators()["bob"] == "(deleted)"
    [warning] = list_key_warnings()
    assert "hosts: web." in warning

    assert cluster.get_error("host", "secrets", "web")["code"] == "permission_denied"
    cluster.run_command("host", "rekey", "web", "-o", "-")
    assert cluster.run_query("host", "secrets", "web")["dhchap_secret"]
    assert list_key_warnings() == []


def test_rekey_ends_a_deleted_administrators_access_as_a_host(cluster, library):
    cluster.create_volume("disk", MIB)
    path = create_administrator(cluster, "alice", "operator")
    host_path = cluster.directory / "web.toml"
    cluster.run_command("host", "create", "web", "-o", host_path, "--config", path)
    cluster.run_command("host", "grant", "web", "disk")

    def derive_host_key(config):
        return hmac.digest(
            bytes.fromhex(tomllib.loads(path.read_text())["key"]),
            b"symblock host key\0" + struct.pack("<I", config["key_version"]) + b"web",
            "sha256").hex()

    host_config = tomllib.loads(host_path.read_text())
    assert derive_host_key(host_config) == host_config["key"]
    assert cluster.run_query("admin", "delete", "alice")["issued_host_keys"] == ["web"]
    Host(library, host_path).close()
    new_path = cluster.directory / "new-web.toml"
    cluster.run_command("host", "rekey", "web", "-o", new_path)
    Host(library, new_path).close()
    with pytest.raises(OSError):
        Host(library, host_path).close()
    new_config = tomllib.loads(new_path.read_text())
    assert derive_host_key(new_config) != new_config["key"]


def test_truncated_audit_entry_is_valid_utf8(cluster):
    for prefix in ("", "x"):  # One of them puts the limit inside a character.
        cluster.run_command("host", "fence", prefix + "\u00e9" * 300, expected_status=1)
    assert cluster.run_command("audit", "list").stdout.count("\u00e9... (") == 2


def test_audit_log_has_each_change_once_through_the_loss_of_controllers(cluster):
    path = create_administrator(cluster, "alice", "operator")
    names = [f"disk-{index}" for index in range(60)]

    def create_volume(name):
        cluster.run_command("volume", "create", name, "--size", "1M", "--config", path)
        if name == "disk-20":
            cluster.destroy_nodes("controller-1")

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(create_volume, names))
    cluster.run_command("volume", "create", "disk-1", "--size", "2M", expected_status=1)
    cluster.run_command("cluster", "stop")
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.start()

    assert sorted(list_audit(cluster, "--administrator", "alice")) == sorted(
        ("alice", f'volume create "{name}" --size 1MiB --policy write-back', None)
        for name in names)
    assert list_audit(cluster, "--outcome", "refused", "--request", "disk-1") == [
        ("admin", 'volume create "disk-1" --size 2MiB --policy write-back', "already_exists")]
    ids = []
    while page := cluster.run_query("audit", "list", "--limit", 7, "--before", min(ids + [999])):
        ids = [entry["id"] for entry in page] + ids
    assert ids == list(range(1, len(ids) + 1)) and len(ids) > len(names)


def test_refusals_beyond_a_rate_are_only_counted(start_cluster):
    cluster = start_cluster(controllers=1)
    path = create_administrator(cluster, "alice", "operator")
    for _ in range(130):
        cluster.run_command("balancer", "pause", "--config", path, expected_status=1)
    cluster.run_command("volume", "create", "disk", "--size", "1M", "--config", path)
    entries = cluster.run_query("audit", "list", "--administrator", "alice", "--limit", 200)
    assert 100 < len(entries) < 130
    assert sum(1 + entry["omitted_refusal_count"] for entry in entries) == 131
