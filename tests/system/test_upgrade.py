"""The changelog's steps for the upgrade from 0.1.0, and the peers that were left out of it."""

import fcntl
import socket
import struct
import subprocess
import sys
import tarfile
import tomllib
from pathlib import Path

import pytest

from cluster_fixture import (ARCHIVE_DIRECTORY, VOLUME_POLICIES, extract_cluster,
                             get_expected_contents)
from harness import find_binary
from native_client import REFUSAL, TIMEOUT_SECONDS, NativeClient, encode_frame, get_shard_address
from volume_data import BLOCK_SIZE, assert_contents, open_disk, overwrite_volume

ARCHIVE_PATH = Path(__file__).parent / "upgrade_fixtures" / "0.1.0-stopped.tar.gz"


@pytest.fixture
def stopped_cluster(scratch_directory):
    """The files of 0.1.0 after `cluster stop`, SIGTERM to all nodes, and a reboot."""
    with ARCHIVE_PATH.open("rb") as archive:
        # Every copy's nodes probe the archive's addresses, at one of which a test listens.
        fcntl.flock(archive, fcntl.LOCK_EX)
        with extract_cluster(ARCHIVE_PATH, scratch_directory) as cluster:
            yield cluster


def assert_no_admission_beside_an_old_node(cluster):
    # The map still has the address at which the archive was made.
    with tarfile.open(ARCHIVE_PATH) as archive:
        old_node = tomllib.load(archive.extractfile("cluster.toml"))["pool"][0]
    refusal = encode_frame(REFUSAL, struct.pack("<I", 1) + b'refused by "pool-1": '
                           b"protocol version 2 is not supported, expected version 1")

    def start_node(role):
        processes.append(subprocess.Popen(
            [find_binary(), *cluster.get_run_arguments(role, f"{role}-1")], text=True,
            stderr=None if role == "etcd" else subprocess.PIPE))
        return processes[-1]

    processes = []
    with socket.create_server((old_node["address"], old_node["port"])) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        try:
            start_node("etcd")
            # A service manager starts it again.
            for _ in range(2):
                controller = start_node("controller")
                with listener.accept()[0] as connection:
                    connection.sendall(refusal)
                    message = controller.communicate(timeout=TIMEOUT_SECONDS)[1]
                assert controller.returncode == 1
                assert "stop every node of 0.1.0" in message and "is admitted" not in message
        finally:
            for process in processes:
                process.kill()
                process.wait()


def test_an_upgraded_cluster_keeps_its_data_and_refuses_old_peers(stopped_cluster):
    cluster = stopped_cluster
    assert_no_admission_beside_an_old_node(cluster)
    with cluster.run_nodes():
        assert not cluster.get_status()["is_stopping"]
        cluster.run_command("volume", "set", "back", "--policy", "battery-backed")
        for name in VOLUME_POLICIES:
            assert_contents(cluster, name, get_expected_contents(name))
            assert_contents(cluster, name, overwrite_volume(cluster, name))
        arguments = get_shard_address(cluster), cluster.directory / "host.toml"
        NativeClient(*arguments)
        for min_version, version in [(0, 1), (2, 2), (3, 3)]:
            with pytest.raises(AssertionError,
                               match=f'version {version} of "host" .* speaks versions 4 to'):
                NativeClient(*arguments, min_version=min_version, max_version=version)


@pytest.mark.xfail(reason="an earlier release leaves no evidence that one disk is current",
                   strict=True, raises=pytest.fail.Exception)
def test_an_upgraded_cluster_starts_without_one_pool_node(stopped_cluster):
    stopped_cluster.config["pool"].pop()
    with stopped_cluster.run_nodes("offline"):
        disk = open_disk(stopped_cluster, "back")
        cookie, _buffer = disk.submit_read(BLOCK_SIZE, 0)
        if not disk.poll_request(cookie, 5):
            pytest.fail("the read waits for the absent pool node")


@pytest.mark.parametrize("role", ["controller", "pool"])
@pytest.mark.parametrize("release, reason, expected", [
    ("0.1.0", b"protocol version 3 is not supported, expected version 1",
     "stop every node of 0.1.0"),
    ("0.2.0", b'protocol version 3 of "a" is not supported: the node speaks versions 2 to 2; '
     b"upgrade the node", "stop every node of 0.2.0"),
    ("0.3.0", b'protocol version 4 of "a" is not supported: the node speaks versions 3 to 3; '
     b"upgrade the node", "stop every node of 0.3.0"),
    ("0.1.0", None, "pool-2 does not answer")], ids=["0.1.0", "0.2.0", "0.3.0", "paused"])
def test_a_node_converts_no_file_beside_an_old_node(scratch_directory, role, release, reason,
                                                    expected):
    archive_path = ARCHIVE_DIRECTORY / f"{release}.tar.gz"
    with extract_cluster(archive_path, scratch_directory) as cluster:
        # The stored map has the address at which the archive was made.
        with tarfile.open(archive_path) as archive:
            old_node = tomllib.load(archive.extractfile("cluster.toml"))["pool"][1]
        path = Path(cluster.config["controller"][0]["cache_path"] if role == "controller"
                    else cluster.directory / "pool-1" / "shard-0.pool")
        contents = path.read_bytes()
        # Other tests probe that address, so the old node listens in a network namespace.
        result = subprocess.run(
            ["unshare", "--map-root-user", "--net", sys.executable,
             Path(__file__).parent / "old_node.py", old_node["address"], str(old_node["port"]),
             encode_frame(REFUSAL, struct.pack("<I", 1) + reason).hex() if reason else "",
             find_binary(), *cluster.get_run_arguments(role, f"{role}-1")],
            capture_output=True, text=True)
        assert result.returncode == 1 and expected in result.stderr
        assert path.read_bytes() == contents


def test_a_node_does_not_start_while_the_old_nodes_are_unreachable(scratch_directory):
    with extract_cluster(ARCHIVE_DIRECTORY / "0.2.0.tar.gz", scratch_directory) as cluster:
        result = subprocess.run(["unshare", "--map-root-user", "--net", find_binary(),
                                 *cluster.get_run_arguments("controller", "controller-1")],
                                capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == 1 and "may still run an earlier release" in result.stderr
