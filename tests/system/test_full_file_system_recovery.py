"""Deleting a volume and starting an etcd member while file systems are full."""

import os
import shutil

import pytest

from harness import wait_until
from harness.etcd import wait_for_etcd_member
from harness.waiting import DEFAULT_TIMEOUT_SECONDS
from test_full_file_systems import fill_file_system, mount_data_directories
from volume_data import MIB, create_filled_volume

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")


@pytest.mark.parametrize("size, timeout_seconds", [
    pytest.param(100 * MIB, DEFAULT_TIMEOUT_SECONDS, id="before_the_checkpoint"),
    pytest.param(8 * MIB, 20, id="after_the_checkpoint", marks=pytest.mark.xfail(
        reason="only a checkpoint releases the newest segments, and it needs space",
        strict=False, raises=pytest.fail.Exception)),
])
def test_deleting_a_volume_frees_space(start_cluster, size, timeout_seconds):
    """An idle shard returns a free segment to the file system after 5 s."""
    cluster = start_cluster(controllers=2, cache_size="32M", pool_nodes=2, pool_capacity="256M")
    with mount_data_directories(cluster, cluster.get_node_names("pool")) as directories:
        create_filled_volume(cluster, "spare", size, "write-through")
        for directory in directories:
            fill_file_system(directory)
        cluster.run_command("volume", "delete", "spare", "--accept-data-loss", "--purge")
        try:
            wait_until(
                lambda: all(shutil.disk_usage(path).free >= size // 2 for path in directories),
                f"{size // 2} free bytes", timeout_seconds)
        except TimeoutError as error:
            pytest.fail(str(error))


def test_an_etcd_member_starts_on_a_full_file_system(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="32M", etcd_members=3)
    path = cluster.directory / "cluster.toml"
    path.write_text("preallocate_etcd_reserve = true\n" + path.read_text())
    with mount_data_directories(cluster, ["etcd-1"], "1200M") as [directory]:
        cluster.kill_nodes("etcd-1")
        fill_file_system(directory)
        try:
            cluster.start_node("etcd-1")
            wait_for_etcd_member(cluster.directory, "etcd-1")
            assert not (directory / "reserve").exists()
        finally:
            (directory / "filler").unlink()
        cluster.kill_nodes("etcd-1")
        cluster.start_node("etcd-1")
        wait_for_etcd_member(cluster.directory, "etcd-1")
        assert (directory / "reserve").exists()
