"""The pool's space: capacity, a full pool, and trims."""

import errno
import os

import nbd
import pytest

from harness import wait_until
from volume_data import (BLOCK_SIZE, MIB, assert_contents, create_filled_volume, empty_caches,
                         get_pool_used_bytes, open_disk, overwrite_volume)

SMALL_POOL = {"pool_nodes": 2, "pool_capacity": "128M"}


def fill_pool(cluster):
    """Writes to the new volume "filler" until ENOSPC, and returns its disk and its data."""
    cluster.create_volume("filler", "4G")
    filler = open_disk(cluster, "filler")
    filler_data = bytearray()
    with pytest.raises(nbd.Error) as raised:
        while len(filler_data) < filler.size:
            filler.write(payload := os.urandom(MIB), len(filler_data))
            filler_data += payload
    assert raised.value.errnum == errno.ENOSPC
    return filler, filler_data


def test_a_full_pool_serves_reads_and_deletes_volumes(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="32M", **SMALL_POOL)
    kept_data = create_filled_volume(cluster, "kept", 8 * MIB)
    filler, filler_data = fill_pool(cluster)
    assert "full" in cluster.run_command("status").stdout
    assert filler.read(len(filler_data)) == filler_data
    assert_contents(cluster, "kept", kept_data)

    cluster.run_command("volume", "delete", "filler", "--accept-data-loss")
    cluster.create_volume("new", 64 * MIB)

    def overwrite_new_volume():
        try:
            return overwrite_volume(cluster, "new")
        except nbd.Error as error:
            assert error.errnum == errno.ENOSPC

    new_data = wait_until(overwrite_new_volume, "free space in the pool")
    empty_caches(cluster)
    assert_contents(cluster, "kept", kept_data)
    assert_contents(cluster, "new", new_data)


def test_a_full_pool_accepts_overwrites_and_survives_a_restart_of_all_controllers(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="256M", **SMALL_POOL)
    create_filled_volume(cluster, "database", 8 * MIB)
    _, filler_data = fill_pool(cluster)
    wait_until(lambda: "The pool is full" in cluster.run_command("status").stdout, "the risk")
    logs = "".join(path.read_text() for path in cluster.directory.glob("logs/pool-*.log"))
    assert "is full: writes to unallocated blocks fail" in logs

    database_data = overwrite_volume(cluster, "database")
    names = cluster.get_node_names("controller")
    cluster.kill_nodes(*names)
    for name in names:
        cluster.start_node(name)
    assert_contents(cluster, "database", database_data)
    assert open_disk(cluster, "filler").read(len(filler_data)) == filler_data
    assert_contents(cluster, "database", overwrite_volume(cluster, "database"))


def test_unaligned_trims_keep_only_their_edges(cluster):
    start, length = 63 * 512, 16 * MIB
    data = bytearray(create_filled_volume(cluster, "disk", length + MIB))
    cluster.create_volume("empty", length + MIB)
    for name in "disk", "empty":
        open_disk(cluster, name).handle.trim(length, start)
    data[start:start + length] = bytes(length)
    empty_caches(cluster)
    assert_contents(cluster, "disk", data)
    wait_until(lambda: get_pool_used_bytes(cluster) == 2 * (MIB + BLOCK_SIZE), "the freed space")
