"""Rollbacks and replication of volumes that have lost or damaged blocks, or inherit them."""

import itertools
import os
import time

import nbd
import pytest

from harness import wait_until
from test_failback import fail_over
from test_pool_failures import SMALL_POOL, corrupt_block
from test_replication import SMALL_CLUSTER, Link, list_snapshot_names
from volume_data import (BLOCK_SIZE, MIB, assert_contents, assert_read_fails, create_filled_volume,
                         empty_caches, open_disk, overwrite_volume)


def start_balanced_cluster(start_cluster):
    """Returns once the slices have spread from the first two pool nodes to all four."""
    cluster = start_cluster(controllers=2, pool_nodes=4, pool_replicas=2)

    def count_replicas():
        return [node["replica_slices"] for node in cluster.get_status()["pool_nodes"]]

    def is_balanced():
        counts = count_replicas()
        time.sleep(1)
        return min(counts) > 0.7 * max(counts) and counts == count_replicas()

    wait_until(is_balanced, "the pool's balance")
    return cluster


def get_pool_names(cluster, volume_name):
    return set(cluster.locate_offset(volume_name, 0)["pool_nodes"])


def destroy_pool_nodes(cluster, names):
    cluster.wait_for_destage()
    assert get_pool_names(cluster, "image") == names
    cluster.destroy_nodes(*names)
    for name in names:
        cluster.start_node(name)
    wait_until(lambda: cluster.run_query("volume", "show", "image")["has_lost_data"], "the loss")
    cluster.run_command("recover", "image", "--accept-data-loss", "--zero-lost-data")
    cluster.wait_for_health()
    empty_caches(cluster)


def create_clone_on_other_disks(cluster):
    """Returns the data of the clone "disk", which has one extent, and its parent's pool nodes."""
    data = create_filled_volume(cluster, "image", MIB)
    cluster.run_command("snapshot", "create", "image@ready")
    names = get_pool_names(cluster, "image")
    for index in itertools.count():
        cluster.run_command("volume", "clone", "image@ready", f"clone-{index}")
        if get_pool_names(cluster, f"clone-{index}") != names:
            cluster.run_command("volume", "rename", f"clone-{index}", "disk")
            return data, names


def damage_block(cluster, block):
    empty_caches(cluster)
    for pool_name in cluster.get_node_names("pool"):
        corrupt_block(cluster, pool_name, block)


def test_a_failback_replaces_the_blocks_that_a_parent_has_lost(start_cluster):
    main, standby = start_balanced_cluster(start_cluster), start_cluster(**SMALL_CLUSTER)
    data, pool_names = create_clone_on_other_disks(main)
    link = Link(main, standby)
    link.create_schedule("disk")
    link.send_snapshot("first")
    destroy_pool_nodes(main, pool_names)
    assert_read_fails(main, "disk")
    error = main.get_error("volume", "rollback", "disk@first", "--accept-data-loss")
    assert "the pool has lost data of snapshot" in error["message"]

    fail_over(standby, "first", "disk")
    reverse_link = Link(standby, main)
    reverse_link.create_schedule("disk")
    reverse_link.send_snapshot("second", "--accept-data-loss", "--detach")
    assert reverse_link.send_snapshot("third")["copied_bytes"] == 0
    fail_over(main, "third", "disk")
    assert_contents(main, "disk", data)


def test_a_clone_is_sent_with_zeros_for_the_blocks_that_its_parent_has_lost(start_cluster):
    main, standby = start_balanced_cluster(start_cluster), start_cluster(**SMALL_CLUSTER)
    _, pool_names = create_clone_on_other_disks(main)
    own_block = os.urandom(BLOCK_SIZE)
    disk = open_disk(main, "disk")
    disk.write(own_block, BLOCK_SIZE)
    disk.handle.shutdown()
    link = Link(main, standby)
    link.create_schedule("disk")
    link.send_snapshot("first")
    destroy_pool_nodes(main, pool_names)
    link.create_snapshot("second")
    assert link.get_error("--snapshot", "second")["options"] == ["--zero-lost-data"]
    link.run_round("--snapshot", "second", "--zero-lost-data")
    data = (bytes(BLOCK_SIZE) + own_block).ljust(MIB, b"\0")
    assert_contents(standby, "disk@second", data)

    # The clone's snapshot is a base that still inherits the lost blocks.
    fail_over(standby, "second", "disk")
    reverse_link = Link(standby, main)
    reverse_link.create_schedule("disk")
    reverse_link.send_snapshot("third", "--switch", "--detach")
    assert_contents(main, "disk@third", data)


def test_a_volume_that_grows_into_lost_slices_is_replicated_and_rolled_back(start_cluster):
    main = start_balanced_cluster(start_cluster)
    create_filled_volume(main, "image", MIB)
    pool_names = get_pool_names(main, "image")
    for index in itertools.count():
        name = f"plain-{index}"
        data = create_filled_volume(main, name, MIB)
        if get_pool_names(main, name) != pool_names:
            break
    link = Link(main, start_cluster(**SMALL_CLUSTER))
    link.create_schedule(name)
    link.send_snapshot("first")
    destroy_pool_nodes(main, pool_names)
    main.run_command("volume", "resize", name, "--size", 48 * MIB)
    overwrite_volume(main, name)
    link.send_snapshot("second")
    fail_over(main, "first", name)
    assert_contents(main, name, data.ljust(48 * MIB, b"\0"))


def test_a_rollback_to_a_damaged_snapshot_changes_nothing(start_cluster):
    cluster = start_cluster(controllers=2, **SMALL_POOL)
    old_data = create_filled_volume(cluster, "disk", 4 * MIB)
    cluster.run_command("snapshot", "create", "disk@old", "--durable")
    data = overwrite_volume(cluster, "disk")
    damage_block(cluster, old_data[-BLOCK_SIZE:])
    error = cluster.get_error("volume", "rollback", "disk@old", "--accept-data-loss")
    assert error["code"] == "io_error" and error["message"].endswith("has changed no block")
    assert_contents(cluster, "disk", data)
    assert list_snapshot_names(cluster, "disk") == ["old"]


@pytest.mark.parametrize("operation", ["write", "trim"])
def test_a_damaged_partial_last_block_is_replaced(start_cluster, operation):
    cluster = start_cluster(controllers=2, **SMALL_POOL)
    tail = create_filled_volume(cluster, "disk", 2 * MIB + 1024)[2 * MIB:]
    damage_block(cluster, tail)
    disk = open_disk(cluster, "disk")
    for offset in (2 * MIB, 2 * MIB + 512):
        with pytest.raises(nbd.Error):
            disk.write(bytes(512), offset)
    data = os.urandom(disk.size) if operation == "write" else bytes(disk.size)
    if operation == "write":
        disk.write(data)
    else:
        disk.trim(disk.size)
    disk.handle.shutdown()
    cluster.run_command("volume", "resize", "disk", "--size", 3 * MIB)
    assert_contents(cluster, "disk", data.ljust(3 * MIB, b"\0"))


def test_a_rollback_frees_space_before_it_writes(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="32M", **SMALL_POOL)
    cluster.create_volume("disk", 256 * MIB)
    disk = open_disk(cluster, "disk")
    # These are more ranges than the command copies at once.
    data = (os.urandom(BLOCK_SIZE) + bytes(BLOCK_SIZE)) * 1024
    offsets = range(0, len(data), 2 * BLOCK_SIZE)
    for offset in offsets:
        disk.write(data[:BLOCK_SIZE], offset)
    cluster.run_command("snapshot", "create", "disk@good", "--durable")
    for offset in offsets:
        disk.trim(BLOCK_SIZE, offset)
    with pytest.raises(nbd.Error, match="space"):
        for offset in range(len(data), disk.size, MIB):
            disk.write(os.urandom(MIB), offset)
    disk.handle.shutdown()
    # The pool frees the space of the trims in the background.
    wait_until(lambda: cluster.run_command("volume", "rollback", "disk@good", "--accept-data-loss",
                                           expected_status=None).returncode == 0, "the rollback")
    assert_contents(cluster, "disk", data.ljust(256 * MIB, b"\0"))
