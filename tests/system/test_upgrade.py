"""The changelog's steps for the upgrade from 0.1.0, and the peers that were left out of it."""

import socket
import struct
import subprocess
import tarfile
import tomllib
from pathlib import Path

import pytest

from cluster_fixture import VOLUME_POLICIES, extract_cluster, get_expected_contents
from harness import find_binary
from native_client import REFUSAL, TIMEOUT_SECONDS, NativeClient, encode_frame, get_shard_address
from volume_data import assert_contents, overwrite_volume

ARCHIVE_PATH = Path(__file__).parent / "upgrade_fixtures" / "0.1.0-stopped.tar.gz"


@pytest.fixture
def stopped_cluster(scratch_directory):
    """The files of 0.1.0 after `cluster stop`, SIGTERM to all nodes, and a reboot."""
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
        with pytest.raises(AssertionError, match=r'version 1 \(symblock 0.1.0\) of "host"'):
            NativeClient(*arguments, min_version=0, max_version=1)
