"""Blocks that are damaged in one controller's cache."""

import errno
import mmap
import struct
from pathlib import Path

import nbd
import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import run_agent
from node_metrics import list_values
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, assert_read_fails,
                         empty_caches, open_disk, overwrite_volume)


def corrupt_cached_block(cluster, controller_name, data, block_index):
    """Flips one bit in each copy of that block of data in the controller's cache."""
    block = data[block_index * BLOCK_SIZE:][:BLOCK_SIZE]
    with (Path(cluster.get_node(controller_name).cache_path).open("r+b") as file,
          mmap.mmap(file.fileno(), 0) as contents):
        assert contents.find(block) >= 0
        while (offset := contents.find(block)) >= 0:
            contents[offset + 100] ^= 1


def corrupt_slot_headers(cluster, controller_name):
    """Flips a different bit of the address, version or tag of each dirty block in the cache."""
    bit_indexes = [*range(256, 320), *range(192)]
    with (Path(cluster.get_node(controller_name).cache_path).open("r+b") as file,
          mmap.mmap(file.fileno(), 0) as contents):
        shard_count, = struct.unpack_from("<I", contents, 12)
        region_size = (len(contents) // BLOCK_SIZE - 1) // shard_count * BLOCK_SIZE
        offsets = [BLOCK_SIZE + shard_index * region_size + slot_index * 64
                   for shard_index in range(shard_count)
                   for slot_index in range(region_size // (BLOCK_SIZE + 64))]
        dirty_offsets = [offset for offset in offsets if contents[offset + 32] == 2]
        assert len(dirty_offsets) >= len(bit_indexes)
        for offset, bit_index in zip(dirty_offsets, bit_indexes):
            contents[offset + bit_index // 8] ^= 1 << bit_index % 8


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    cluster.wait_for_health()
    cluster.run_command("balancer", "pause")
    cluster.create_volume("disk", MIB)
    return cluster


@pytest.fixture
def data(cluster):
    """The volume's dirty contents. Block 1 is damaged at its home, and block 2 at its mirror."""
    def write_dirty_data():
        contents = overwrite_volume(cluster, "disk")
        return cluster.get_status()["dirty_bytes"] == MIB and contents

    contents = wait_until(write_dirty_data, "the volume to be dirty")
    location = cluster.locate_offset("disk", 0)
    corrupt_cached_block(cluster, location["home"], contents, 1)
    corrupt_cached_block(cluster, location["mirrors"][0], contents, 2)
    return contents


def test_a_read_repairs_counts_and_logs_the_block(cluster, data):
    assert_contents(cluster, "disk", data)
    wait_until(lambda: sum(list_values(cluster, "cache_repaired_blocks_total")) == 1,
               "the repair to be counted")
    log_path = cluster.directory / "logs" / f"{cluster.locate_offset('disk', 0)['home']}.log"
    assert f'offset {BLOCK_SIZE} of volume "disk" is damaged' in log_path.read_text()


def test_destage_stores_the_intact_copy(cluster, data):
    empty_caches(cluster)
    assert_contents(cluster, "disk", data)


def test_a_move_copies_the_intact_blocks(cluster, data):
    location = cluster.locate_offset("disk", 0)
    for home in cluster.get_node_names("controller"):
        cluster.run_command("slice", "move", location["first_key"], home)
    assert_contents(cluster, "disk", data)


def test_a_restart_of_both_holders_combines_their_caches(cluster, data):
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("is_running", [True, False])
def test_damaged_slot_headers_are_repaired_counted_and_logged(cluster, data, is_running):
    home = cluster.locate_offset("disk", 0)["home"]
    if not is_running:
        # Without the pool, no controller can destage before it is killed.
        cluster.kill_nodes(*cluster.get_node_names("pool"), *cluster.get_node_names("controller"))
    corrupt_slot_headers(cluster, home)
    if not is_running:
        cluster.start()
    assert_contents(cluster, "disk", data)
    wait_until(lambda: sum(list_values(cluster, "cache_repaired_blocks_total")) >= 256,
               "the repairs to be counted")
    assert "metadata is damaged" in (cluster.directory / "logs" / f"{home}.log").read_text()
    empty_caches(cluster)
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("is_destaged", [False, True])
def test_a_flush_fails_for_a_block_that_is_damaged_in_both_caches(cluster, data, is_destaged):
    corrupt_cached_block(cluster, cluster.locate_offset("disk", 0)["mirrors"][0], data, 1)
    if is_destaged:
        empty_caches(cluster)
    disk = open_disk(cluster, "disk")
    with pytest.raises(nbd.Error) as raised:
        disk.wait_for_request(disk.handle.aio_flush())
    assert raised.value.errnum == errno.EIO
    disk.write(data)
    disk.wait_for_request(disk.handle.aio_flush())
    assert_contents(cluster, "disk", data)


def test_health_is_degraded_while_a_block_is_damaged_in_both_caches(cluster, data):
    corrupt_cached_block(cluster, cluster.locate_offset("disk", 0)["mirrors"][0], data, 1)
    assert_read_fails(cluster, "disk", BLOCK_SIZE)
    # The risk for the failed read itself expires, and this one does not.
    wait_until(lambda: "Reads of unrepairable blocks fail" in str(cluster.get_status()["risks"]),
               "the risk of an unrepairable block")
    assert cluster.get_status()["health"] == "degraded"
    disk = open_disk(cluster, "disk")
    assert_one_flush_fails(disk)
    disk.write(data)
    disk.wait_for_request(disk.handle.aio_flush())
    cluster.wait_for_health()


def assert_one_flush_fails(disk):
    with pytest.raises(nbd.Error) as raised:
        disk.wait_for_request(disk.handle.aio_flush())
    assert raised.value.errnum == errno.EIO
    disk.wait_for_request(disk.handle.aio_flush())


def test_a_flush_of_each_open_connection_fails_once(cluster, data):
    corrupt_cached_block(cluster, cluster.locate_offset("disk", 0)["mirrors"][0], data, 1)
    disks = [open_disk(cluster, "disk", name) for name in ("controller-1", "agent")]
    for disk in disks:
        open_disk(cluster, "disk").handle.shutdown()  # The agent fetches the newest map.
        assert_one_flush_fails(disk)


def test_a_flush_fails_again_after_a_reconnection(cluster, data):
    """The cluster cannot know whether the killed agent has delivered the error."""
    corrupt_cached_block(cluster, cluster.locate_offset("disk", 0)["mirrors"][0], data, 1)
    config_path = cluster.create_host("host", "disk")
    for _ in range(2):
        with run_agent(config_path) as get_uri:
            disk = Disk(get_uri("disk"))
            assert_one_flush_fails(disk)


def test_a_change_to_write_through_reports_a_damaged_write(cluster, data):
    corrupt_cached_block(cluster, cluster.locate_offset("disk", 0)["mirrors"][0], data, 1)
    result = cluster.run_command("volume", "set", "disk", "--policy", "write-through",
                                 expected_status=1)
    assert "was damaged in every cache" in result.stderr


def test_a_cluster_stop_does_not_report_a_damaged_write_as_stored(cluster, data):
    corrupt_cached_block(cluster, cluster.locate_offset("disk", 0)["mirrors"][0], data, 1)
    result = cluster.run_command("cluster", "stop")
    assert_one_flush_fails(open_disk(cluster, "disk"))
    if "All data is in the pool" in result.stdout + result.stderr:
        pytest.fail("`cluster stop` reported all data as stored, but block 1 is lost")
