"""Damage to the only cache that has a volume's dirty data, and changes of its attributes."""

import mmap
import os
from pathlib import Path

import psutil
import pytest

from harness import wait_until
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, assert_read_fails,
                         create_filled_volume, find_different_blocks, open_disk, overwrite_volume)

CONTROLLERS = ("controller-1", "controller-2")
VOLUME_SIZE = 4 * MIB
SLOT_HEADER_SIZE = 64
TAG_OFFSET = 32


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)


@pytest.fixture
def data(cluster):
    def write_dirty_data():
        contents = overwrite_volume(cluster, "disk")
        return cluster.get_status()["dirty_bytes"] == VOLUME_SIZE and contents

    create_filled_volume(cluster, "disk", VOLUME_SIZE)
    return wait_until(write_dirty_data, "the volume to be dirty")


def kill_nodes_and_guards(cluster):
    for name in CONTROLLERS:
        for guard in psutil.Process(cluster.get_node(name).pid).children():
            guard.kill()
    # Without the pool, no controller can destage before it is killed.
    cluster.kill_nodes(*cluster.get_node_names("pool"), *CONTROLLERS)


def restart_with_damage(cluster, damage_contents, has_other_cache=False):
    cluster.kill_nodes(*cluster.get_node_names("pool"), *CONTROLLERS)
    if not has_other_cache:
        cluster.erase_storage("controller-2")
    with (Path(cluster.get_node("controller-1").cache_path).open("r+b") as file,
          mmap.mmap(file.fileno(), 0) as contents):
        damage_contents(contents)
    cluster.start()


def find_dirty_slot(contents):
    return next(offset for offset in range(BLOCK_SIZE, len(contents), SLOT_HEADER_SIZE)
                if contents[offset + TAG_OFFSET:offset + TAG_OFFSET + 2] == b"\x02\xfd")


def zero_slot_header(contents):
    offset = find_dirty_slot(contents)
    contents[offset:offset + SLOT_HEADER_SIZE] = bytes(SLOT_HEADER_SIZE)


def zero_file_header(contents):
    contents[:BLOCK_SIZE] = bytes(BLOCK_SIZE)


def test_damaged_fields_are_corrected(cluster, data):
    def damage_fields(contents):
        contents[:8] = bytes(8)  # The magic string.
        contents[24] ^= 1  # The cache ID.
        contents[112] ^= 1  # The history ID.
        contents[find_dirty_slot(contents)] ^= 3

    restart_with_damage(cluster, damage_fields)
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("damage, max_lost_count", [(zero_slot_header, 1), (zero_file_header, 0)])
def test_other_blocks_outlast_the_declared_loss(cluster, data, damage, max_lost_count):
    restart_with_damage(cluster, damage)
    wait_until(lambda: cluster.run_query("recover")["volumes"], "the loss")
    assert_read_fails(cluster, "disk")
    cluster.run_command("recover", "disk", "--accept-data-loss", "--ignore-attached")
    cluster.run_command("volume", "detach", "disk", expected_status=None)
    cluster.wait_for_health()
    actual = open_disk(cluster, "disk").read(VOLUME_SIZE)
    assert len(find_different_blocks(actual, data)) <= max_lost_count


def test_an_intact_cache_replaces_one_that_has_lost_an_entry(cluster, data):
    restart_with_damage(cluster, zero_slot_header, has_other_cache=True)
    assert_contents(cluster, "disk", data)


def test_chmod_is_no_loss_without_a_final_mark(cluster, data):
    kill_nodes_and_guards(cluster)
    for name in CONTROLLERS:
        os.chmod(cluster.get_node(name).cache_path, 0o600)
    cluster.start()
    assert_contents(cluster, "disk", data)
