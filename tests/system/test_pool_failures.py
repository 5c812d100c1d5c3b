"""Pool nodes fail, return with old, empty or damaged disks, and fill up."""

import mmap
import os
import shutil
from pathlib import Path

import nbd
import pytest

from volume_data import (BLOCK_SIZE, MIB, assert_contents, assert_read_fails, create_filled_volume,
                         empty_caches, open_disk, overwrite_volume, run_tool)

SMALL_POOL = {"pool_nodes": 2, "pool_capacity": "128M"}


def assert_contents_without_node(cluster, pool_name, volume_name, expected):
    """Reads through empty caches, after the loss of one pool node's disk."""
    empty_caches(cluster)
    cluster.destroy_nodes(pool_name)
    assert_contents(cluster, volume_name, expected)


def test_a_lost_pool_node_is_replaced(cluster):
    data = create_filled_volume(cluster, "disk", 32 * MIB)
    empty_caches(cluster)
    cluster.destroy_nodes("pool-1")
    cluster.wait_for_state("pool-1", "down")
    cluster.wait_for_health()
    cluster.run_command("pool", "remove", "pool-1")
    assert [node["name"] for node in cluster.run_query("pool", "list")] == ["pool-2", "pool-3"]
    cluster.destroy_nodes("pool-2")
    assert_contents(cluster, "disk", data)


def test_a_pool_node_with_an_empty_disk_is_rebuilt(start_cluster):
    cluster = start_cluster(**SMALL_POOL)
    data = create_filled_volume(cluster, "disk", policy="write-through")
    cluster.destroy_nodes("pool-1")
    cluster.wait_for_health("degraded")
    cluster.start()
    assert_contents_without_node(cluster, "pool-2", "disk", data)


def test_a_pool_node_with_an_old_disk_catches_up(start_cluster, scratch_directory):
    cluster = start_cluster(**SMALL_POOL)
    create_filled_volume(cluster, "disk", policy="write-through")
    data_directory = cluster.get_node("pool-1").data_dir
    cluster.stop()
    run_tool("cp", "--archive", "--sparse=always", data_directory, scratch_directory / "old")
    cluster.start()

    data = overwrite_volume(cluster, "disk")
    open_disk(cluster, "disk").trim(4 * MIB)
    cluster.destroy_nodes("pool-1")
    shutil.move(scratch_directory / "old", data_directory)
    cluster.start()
    assert_contents_without_node(cluster, "pool-2", "disk", bytes(4 * MIB) + data[4 * MIB:])


def corrupt_block(cluster, pool_name, block):
    """Inverts one byte in every stored copy of block on the node."""
    copy_count = 0
    for path in Path(cluster.get_node(pool_name).data_dir).rglob("*"):
        if not path.is_file() or path.stat().st_size < BLOCK_SIZE:
            continue
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
            while (offset := contents.find(block)) >= 0:
                contents[offset + 100] ^= 0xFF
                copy_count += 1
            contents.flush()
    assert copy_count > 0


def get_block(data, offset):
    return data[offset:offset + BLOCK_SIZE]


def test_cached_blocks_do_not_hide_an_accepted_pool_loss(start_cluster):
    cluster = start_cluster(controllers=2, **SMALL_POOL)
    create_filled_volume(cluster, "disk", 4 * MIB, "write-through")
    cluster.destroy_nodes("pool-1", "pool-2")
    for pool_name in ("pool-1", "pool-2"):
        cluster.wait_for_state(pool_name, "down")
    for pool_name in ("pool-1", "pool-2"):
        cluster.start_node(pool_name)
        cluster.wait_for_state(pool_name, "up")
    assert_read_fails(cluster, "disk")
    cluster.run_command("recover", "disk", "--accept-data-loss", "--zero-lost-data")
    cluster.wait_for_health()
    assert_contents(cluster, "disk", bytes(4 * MIB))
    cluster.destroy_nodes("controller-1")
    assert_contents(cluster, "disk", bytes(4 * MIB))


def test_a_corrupted_block_is_read_from_the_other_replica(start_cluster):
    cluster = start_cluster(**SMALL_POOL)
    data = create_filled_volume(cluster, "disk", 4 * MIB, "write-through")
    empty_caches(cluster)
    for offset in range(0, 3 * MIB, MIB):
        corrupt_block(cluster, "pool-1", get_block(data, offset))
        corrupt_block(cluster, "pool-2", get_block(data, offset + BLOCK_SIZE))
    for pool_name in ("pool-1", "pool-2"):
        corrupt_block(cluster, pool_name, get_block(data, 3 * MIB))

    disk = open_disk(cluster, "disk")
    assert disk.read(3 * MIB) == data[:3 * MIB]
    assert_read_fails(cluster, "disk", 3 * MIB)
    disk.write(get_block(data, 3 * MIB), 3 * MIB)
    assert_contents(cluster, "disk", data)


def test_a_write_across_slices_fails_whole_over_part_of_a_damaged_block(start_cluster):
    cluster = start_cluster(**SMALL_POOL)
    data = bytearray(create_filled_volume(cluster, "disk", 2 * MIB, "write-through"))
    empty_caches(cluster)
    damaged_offset = MIB - BLOCK_SIZE
    for pool_name in ("pool-1", "pool-2"):
        corrupt_block(cluster, pool_name, get_block(data, damaged_offset))

    disk = open_disk(cluster, "disk")
    with pytest.raises(nbd.Error, match="EIO"):
        disk.write(os.urandom(1024), MIB - 512)
    for _ in range(2):
        assert_read_fails(cluster, "disk", damaged_offset)
        assert open_disk(cluster, "disk").read(BLOCK_SIZE, MIB) == get_block(data, MIB)
        empty_caches(cluster)
    open_disk(cluster, "disk").write(get_block(data, damaged_offset), damaged_offset)
    assert_contents(cluster, "disk", data)


def test_scrub_repairs_a_corrupted_block(start_cluster):
    cluster = start_cluster(**SMALL_POOL)
    data = create_filled_volume(cluster, "disk", 4 * MIB, "write-through")
    corrupt_block(cluster, "pool-1", get_block(data, MIB))
    report = cluster.run_query("pool", "scrub")
    assert [node["repaired_blocks"] for node in report] == [1, 0]
    assert_contents_without_node(cluster, "pool-2", "disk", data)


@pytest.mark.parametrize("is_scrubbed", [False, True])
def test_the_only_intact_copy_of_a_block_is_not_removed(start_cluster, is_scrubbed):
    cluster = start_cluster(**SMALL_POOL)
    data = create_filled_volume(cluster, "disk", 4 * MIB, "write-through")
    corrupt_block(cluster, "pool-1", get_block(data, MIB))
    cluster.kill_nodes("pool-2")
    cluster.wait_for_state("pool-2", "down")
    if is_scrubbed:
        cluster.run_command("pool", "scrub", expected_status=1)
    result = cluster.run_command("pool", "remove", "pool-2", expected_status=1)
    assert "only intact copy of blocks that are damaged on 'pool-1'" in result.stderr
    cluster.start()
    empty_caches(cluster)
    assert_contents(cluster, "disk", data)


def test_dirty_data_waits_for_a_second_replica(start_cluster):
    """`down` starts the pool node that the destage needs."""
    cluster = start_cluster(**SMALL_POOL)
    cluster.kill_nodes("pool-1")
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    assert cluster.get_status()["health"] == "degraded"
    assert_contents_without_node(cluster, "pool-2", "disk", data)


def test_a_restart_of_all_storage_nodes_evicts_no_running_node(cluster):
    data = create_filled_volume(cluster, "disk")
    names = cluster.get_node_names("controller") + cluster.get_node_names("pool")
    cluster.kill_nodes(*names)
    for name in names:
        cluster.start_node(name)
    assert_contents(cluster, "disk", data)
    assert_contents(cluster, "disk", overwrite_volume(cluster, "disk"))
    cluster.wait_for_health()
    for name in names:
        assert "has been evicted" not in Path(cluster.get_node(name).log_path).read_text()
