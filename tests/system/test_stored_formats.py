"""Real processes start from the files of each release, and refuse those of a later format."""

import contextlib
import hashlib
import struct
from pathlib import Path

import pytest

from cluster_fixture import (ARCHIVE_DIRECTORY, SNAPSHOT_BLOCK_TAGS, VOLUME_POLICIES,
                             extract_cluster, get_expected_blocks, get_expected_contents)
from harness import find_binary
from volume_data import (BLOCK_SIZE, MIB, assert_contents, assert_read_fails, overwrite_volume,
                         run_tool)

CACHE_FORMAT_VERSION = 4
UNKNOWN_VERSION = 99


@pytest.fixture(params=sorted(path.name for path in ARCHIVE_DIRECTORY.iterdir()))
def stored_cluster(request, scratch_directory):
    with extract_cluster(ARCHIVE_DIRECTORY / request.param, scratch_directory) as cluster:
        yield cluster


def assert_volumes_are_intact(cluster):
    for name in VOLUME_POLICIES:
        assert_contents(cluster, name, get_expected_contents(name))


def describe_file(path):
    """The change time of a cache tells the next start whether its copies can be trusted."""
    return hashlib.sha256(path.read_bytes()).digest(), path.stat().st_ctime_ns


@contextlib.contextmanager
def store_unknown_version(path, offsets, size_change):
    original = path.read_bytes()
    contents = bytearray(original[:len(original) + size_change])
    for offset in offsets:
        struct.pack_into("<I", contents, offset, UNKNOWN_VERSION)
    path.write_bytes(contents)
    yield
    path.write_bytes(original)


def test_this_release_has_a_fixture():
    version = run_tool(find_binary(), "--version").split()[-1]
    assert (ARCHIVE_DIRECTORY / f"{version}.tar.gz").exists(), "run make format-fixture"


def test_a_killed_cluster_of_each_release_starts_with_all_its_data(stored_cluster):
    authority_path = stored_cluster.directory / "etcd-1" / "tls" / "ca.crt"
    authority = authority_path.read_text()
    with stored_cluster.run_nodes():
        assert_volumes_are_intact(stored_cluster)
        host_path = stored_cluster.directory / "host.toml"
        volumes = stored_cluster.run_query("volume", "list", "--config", host_path)
        assert [volume["name"] for volume in volumes] == ["back"]
        assert_contents(stored_cluster, "through", overwrite_volume(stored_cluster, "through"))
    for controller in stored_cluster.config["controller"]:
        contents = Path(controller["cache_path"]).read_bytes()
        assert struct.unpack_from("<I", contents, 8) == (CACHE_FORMAT_VERSION,)
    # During an upgrade, the processes of both releases must trust each other's certificates.
    assert authority_path.read_text() == authority


@pytest.mark.parametrize("archive_name", sorted(
    path.name for path in ARCHIVE_DIRECTORY.iterdir() if path.name >= "0.4.0"))
def test_snapshots_clones_and_settings_are_kept(archive_name, scratch_directory):
    with (extract_cluster(ARCHIVE_DIRECTORY / archive_name, scratch_directory) as cluster,
          cluster.run_nodes()):
        for name in SNAPSHOT_BLOCK_TAGS:
            assert_contents(cluster, name, get_expected_blocks(name))
        viewer_options = ["--config", scratch_directory / "monitor.toml"]
        clone = cluster.run_query("volume", "show", "clone", *viewer_options)
        assert (clone["max_iops"], clone["weight"]) == (5000, 7)
        [schedule] = cluster.run_query("schedule", "list")
        assert (schedule["name"], schedule["keep_count"]) == ("daily", 3)
        assert cluster.run_query("host", "show", "initiator")["nqn"] == "nqn.initiator"
        assert cluster.get_error("snapshot", "delete", "image@first")["code"] == "in_use"
        assert cluster.get_error("balancer", "pause",
                                 *viewer_options)["code"] == "permission_denied"


def test_a_killed_cluster_of_each_release_reports_the_loss_of_its_caches(stored_cluster):
    for controller in stored_cluster.config["controller"]:
        Path(controller["cache_path"]).unlink()
    with stored_cluster.run_nodes(health="offline"):
        assert_read_fails(stored_cluster, "back")
        assert_contents(stored_cluster, "through", get_expected_contents("through"))
        assert [volume["name"] for volume in stored_cluster.run_query("recover")["volumes"]
                if volume["has_lost_data"]] == ["back"]


def test_an_unknown_version_is_refused_and_its_file_is_unmodified(stored_cluster):
    cache_path = Path(stored_cluster.config["controller"][0]["cache_path"])
    # A later format may also have another size.
    for role, file_name, offsets, size_change in [
            ("controller", cache_path, [8], 0),
            ("controller", cache_path, [8], -2 * MIB),
            ("controller", "controller-1/map", [8], 0),
            ("pool", "pool-1/map", [8], 0),
            ("pool", "pool-1/layout", [8], 0),
            ("pool", "pool-1.id", [8], 0),
            ("pool", "pool-1/shard-1.pool", [4, BLOCK_SIZE + 4], 0),
            ("pool", "pool-1/shard-1.pool", [4, BLOCK_SIZE + 4], -MIB)]:
        path = stored_cluster.directory / file_name
        with store_unknown_version(path, offsets, size_change):
            description = describe_file(path)
            result = stored_cluster.run_command(
                *stored_cluster.get_run_arguments(role, f"{role}-1"), expected_status=1)
            assert f"format version {UNKNOWN_VERSION}" in result.stderr
            assert describe_file(path) == description, (file_name, size_change)
    with stored_cluster.run_nodes():
        assert_volumes_are_intact(stored_cluster)
