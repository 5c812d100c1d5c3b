"""Nodes return with old caches and disks when the other holder's copy is destroyed or old too."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, assert_read_fails,
                         create_filled_volume, empty_caches, open_disk, run_tool)

# Each slice is on both controllers and on both pool nodes.
OPTIONS = {"controllers": 2, "pool_nodes": 2, "pool_shards": 2, "pool_capacity": "128M",
           "cache_size": "64M", "slices": 64, "destage_age": LONG_DESTAGE_AGE}
CONTROLLERS = ("controller-1", "controller-2")
POOL_NODES = ("pool-1", "pool-2")
VOLUME_SIZE = 16 * MIB


class StorageSnapshot:
    """A copy of a running node's cache file or data directory."""

    def __init__(self, cluster, node_name, directory):
        node = cluster.get_node(node_name)
        self.path = Path(node.cache_path or node.data_dir)
        self.copy_path = directory / node_name
        with cluster.pause_node(node_name):
            run_tool("cp", "--archive", "--sparse=always", self.path, self.copy_path)

    def restore_files(self):
        run_tool("rm", "--recursive", self.path)
        shutil.move(self.copy_path, self.path)


@pytest.fixture
def cluster(start_cluster):
    # A node is evicted once it refuses connections, and not while it is paused for a snapshot.
    return start_cluster(failure_timeout="10s", **OPTIONS)


def overwrite_extents(cluster, data, block_index):
    """Overwrites one block of each extent, in the volume and in data."""
    disk = open_disk(cluster, "disk")
    for offset in range(block_index * BLOCK_SIZE, VOLUME_SIZE, MIB):
        data[offset:offset + BLOCK_SIZE] = block = os.urandom(BLOCK_SIZE)
        disk.write(block, offset)


def create_volume_data(cluster, policy):
    return bytearray(create_filled_volume(cluster, "disk", VOLUME_SIZE, policy))


def start_nodes(cluster, node_names):
    for name in node_names:
        cluster.start_node(name)


def assert_loss_keeps_contents(cluster, expected, *recover_options):
    for offset in range(0, VOLUME_SIZE, MIB):
        assert_read_fails(cluster, "disk", offset + BLOCK_SIZE)
    assert cluster.get_status()["health"] == "offline"
    cluster.run_command("recover", "disk", "--accept-data-loss", "--ignore-attached",
                        *recover_options)
    cluster.run_command("volume", "detach", "disk", expected_status=None)
    cluster.wait_for_health()
    assert_contents(cluster, "disk", expected)


@pytest.mark.parametrize("start_order", [CONTROLLERS, CONTROLLERS[::-1]], ids=["old", "empty"])
def test_an_old_and_an_empty_cache_are_a_loss(cluster, scratch_directory, start_order):
    data = create_volume_data(cluster, "write-back")
    snapshot = StorageSnapshot(cluster, "controller-1", scratch_directory)
    overwrite_extents(cluster, data.copy(), 1)
    cluster.destroy_nodes(*CONTROLLERS)
    shutil.move(snapshot.copy_path, snapshot.path)
    start_nodes(cluster, start_order)
    assert_loss_keeps_contents(cluster, data)


@pytest.mark.parametrize("start_order", [POOL_NODES, POOL_NODES[::-1]], ids=["old", "empty"])
def test_an_old_and_an_empty_disk_are_a_loss(cluster, scratch_directory, start_order):
    data = create_volume_data(cluster, "write-through")
    snapshot = StorageSnapshot(cluster, "pool-1", scratch_directory)
    overwrite_extents(cluster, data.copy(), 1)
    empty_caches(cluster)
    cluster.kill_nodes(*POOL_NODES)
    snapshot.restore_files()
    cluster.erase_storage("pool-2")
    start_nodes(cluster, start_order)
    assert_loss_keeps_contents(cluster, data, "--zero-lost-data")
    log = (cluster.directory / "logs" / "pool-1.log").read_text()
    assert "older than its recorded sequence number" in log


def test_two_old_disks_in_a_stopped_cluster_are_a_loss(cluster, scratch_directory):
    data = create_volume_data(cluster, "write-through")
    snapshots = []
    for name in POOL_NODES:
        overwrite_extents(cluster, data, 0)
        snapshots.append(StorageSnapshot(cluster, name, scratch_directory))
    overwrite_extents(cluster, data.copy(), 1)
    cluster.stop()
    for snapshot in snapshots:
        snapshot.restore_files()
    start_nodes(cluster, cluster.get_node_names())
    assert_loss_keeps_contents(cluster, data, "--zero-lost-data")


def test_a_start_without_etcd_leaves_the_only_cache_trusted(cluster):
    data = create_volume_data(cluster, "write-back")
    etcd_names = cluster.get_node_names("etcd")
    cluster.kill_nodes(*etcd_names)
    cluster.kill_nodes(*CONTROLLERS)
    cluster.erase_storage("controller-2")
    cluster.start_node("controller-1")
    cluster.kill_nodes("controller-1")
    start_nodes(cluster, [*etcd_names, *CONTROLLERS])
    cluster.wait_for_health()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("is_power_cut", [True, False], ids=["power_cut", "sigterm"])
def test_an_old_disk_does_not_serve_alone_after_a_stop(cluster, scratch_directory, is_power_cut):
    data = create_volume_data(cluster, "write-through")
    cluster.run_command("cluster", "stop")
    disk = open_disk(cluster, "disk")
    disk.write(bytes(BLOCK_SIZE), 0)
    snapshot = StorageSnapshot(cluster, "pool-1", scratch_directory)
    disk.write(data[:BLOCK_SIZE], 0)
    cluster.kill_nodes("etcd-1")
    if not is_power_cut:
        cluster.terminate_nodes(*CONTROLLERS, *POOL_NODES)
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.destroy_nodes(*CONTROLLERS)
    snapshot.restore_files()
    start_nodes(cluster, [name for name in cluster.get_node_names() if name != "pool-2"])
    log_path = Path(cluster.get_node("pool-1").log_path)
    with ThreadPoolExecutor() as executor:
        check = executor.submit(assert_contents, cluster, "disk", data)
        wait_until(lambda: check.done() or "older than its recorded" in log_path.read_text(),
                   "a read, or the rollback's report")
        cluster.start_node("pool-2")
        check.result()


@pytest.mark.parametrize("node_names, policy", [(POOL_NODES, "write-through"),
                                                (CONTROLLERS, "write-back")])
def test_an_unrecorded_rollback_of_both_copies_is_a_loss(cluster, scratch_directory, node_names,
                                                         policy):
    data = create_volume_data(cluster, policy)
    disk = open_disk(cluster, "disk")
    disk.write(data[:BLOCK_SIZE], 0)
    cluster.kill_nodes("etcd-1")
    snapshots = [StorageSnapshot(cluster, name, scratch_directory) for name in node_names]
    disk.write(bytes(BLOCK_SIZE), 0)
    cluster.kill_nodes(*cluster.get_node_names())
    for snapshot in snapshots:
        snapshot.restore_files()
    start_nodes(cluster, cluster.get_node_names())
    assert_read_fails(cluster, "disk")
