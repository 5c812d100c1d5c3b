"""Blocks that are damaged in one controller's cache."""

import mmap
from pathlib import Path

import pytest

from harness import wait_until
from node_metrics import list_values
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, empty_caches,
                         overwrite_volume)


def corrupt_cached_block(cluster, controller_name, data, block_index):
    """Flips one bit in each copy of that block of data in the controller's cache."""
    block = data[block_index * BLOCK_SIZE:][:BLOCK_SIZE]
    with (Path(cluster.get_node(controller_name).cache_path).open("r+b") as file,
          mmap.mmap(file.fileno(), 0) as contents):
        assert contents.find(block) >= 0
        while (offset := contents.find(block)) >= 0:
            contents[offset + 100] ^= 1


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
