"""The pool's space: capacity, a full pool, and trims."""

import errno
import json
import os
import random
import re
import time

import nbd
import pytest

from fault_campaign.load import LoadOptions
from harness import wait_until
from verified_load import LOAD_FAILURE_TIMEOUT, run_verified_loads
from volume_data import (BLOCK_SIZE, MIB, assert_contents, create_filled_volume, empty_caches,
                         get_pool_used_bytes, open_disk, overwrite_volume, run_tool)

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

    cluster.run_command("volume", "delete", "filler", "--accept-data-loss", "--detach")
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


def list_allocated_ranges(cluster, volume_name):
    entries = json.loads(run_tool("nbdinfo", "--map", "--json",
                                  cluster.get_volume_uri(volume_name)))
    return [(entry["offset"], entry["length"]) for entry in entries if entry["type"] == 0]


def test_trim_block_status_and_deletion_skip_the_holes_of_a_large_volume(cluster):
    size = 2 << 40
    cluster.create_volume("disk", size)
    disk = open_disk(cluster, "disk")
    # More extents than one listing holds, some in the pool and the others only in the caches.
    offsets = [*range(0, 3000 * MIB, 2 * MIB), size // 2 + BLOCK_SIZE, size - BLOCK_SIZE]
    for index, offset in enumerate(offsets):
        disk.write(b"x" * BLOCK_SIZE, offset)
        if index == 1200:
            disk.handle.flush()
    assert list_allocated_ranges(cluster, "disk") == [(offset, BLOCK_SIZE) for offset in offsets]

    for offset in range(0, size - MIB, 2 << 30):
        disk.handle.trim(min(2 << 30, size - MIB - offset), offset)
    assert list_allocated_ranges(cluster, "disk") == [(offsets[-1], BLOCK_SIZE)]
    assert "holds data" in cluster.run_command("volume", "delete", "disk", expected_status=1).stderr
    disk.handle.zero(MIB, size - MIB, nbd.CMD_FLAG_FAST_ZERO)
    disk.handle.shutdown()
    wait_until(lambda: cluster.run_command("volume", "delete", "disk",
                                           expected_status=None).returncode == 0, "the deletion")


def start_cluster_with_disks(define_cluster, disks, **options):
    """Each of `disks` is a machine's name and a capacity. The index caches hold 20 pages."""
    cluster = define_cluster(controllers=2, pool_nodes=len(disks), pool_capacity=None, slices=1024,
                             **options)
    cluster.start()
    cluster.destroy_nodes(*cluster.get_node_names("pool"))
    path = cluster.directory / "cluster.toml"
    header, *entries = path.read_text().split("[[pool]]")
    for index, (machine, capacity) in enumerate(disks):
        for key, value in ("failure_domain", machine), ("capacity", capacity):
            entries[index] = re.sub(f"{key} = .*", f'{key} = "{value}"', entries[index], count=1)
    path.write_text('[[pool]]\nindex_cache_size = "64K"'.join([header, *entries]))
    for name in cluster.get_node_names("pool"):
        cluster.start_node(name)
    wait_for_placement(cluster)
    return cluster


def wait_for_placement(cluster):
    def count_replicas():
        return [(node["replica_slices"], node["syncing_slices"])
                for node in cluster.get_status()["pool_nodes"]]

    def is_placement_stable():
        counts = count_replicas()
        time.sleep(2)
        return counts == count_replicas() and not any(syncing for _, syncing in counts)

    cluster.wait_for_health()
    wait_until(is_placement_stable, "the end of the replica moves")


def test_random_writes_beyond_the_index_cache_survive_crashes(define_cluster):
    cluster = start_cluster_with_disks(define_cluster, [("a", "256M"), ("b", "256M")])
    data = bytearray(create_filled_volume(cluster, "disk", 96 * MIB, "write-through"))
    generator = random.Random(1)
    for name in [*cluster.get_node_names("pool"), cluster.get_node_names("controller")[0]]:
        disk = open_disk(cluster, "disk")
        for count in range(600):
            offset = generator.randrange(0, len(data), BLOCK_SIZE)
            if count % 8 == 0:
                payload = bytes(BLOCK_SIZE)
                disk.handle.trim(BLOCK_SIZE, offset)
            else:
                disk.write(payload := generator.randbytes(BLOCK_SIZE), offset)
            data[offset:offset + BLOCK_SIZE] = payload
        disk.handle.shutdown()
        cluster.kill_nodes(name)
        cluster.start_node(name)
        cluster.wait_for_health()
    empty_caches(cluster)
    assert_contents(cluster, "disk", data)


def test_unequal_disks_store_nine_tenths_of_the_reported_capacity(define_cluster):
    disks = [(machine, capacity) for machine in "abc" for capacity in ("256M", "1G")]
    cluster = start_cluster_with_disks(define_cluster, disks)
    storable_bytes = cluster.get_status()["storable_bytes"]
    cluster.create_volume("disk", "16G")
    disk = open_disk(cluster, "disk")
    # Partly written extents are more numerous, so the hash spreads them evenly in every run.
    # With 33 blocks each, they need all the index pages that storable_bytes subtracts.
    payload = os.urandom(33 * BLOCK_SIZE)
    for extent in range(storable_bytes * 9 // 10 // len(payload)):
        disk.write(payload, extent * MIB)
    disk.handle.flush()


def test_a_small_pool_stores_its_reported_capacity_with_the_most_index_pages(start_cluster):
    cluster = start_cluster(controllers=2, **SMALL_POOL)
    usable_bytes = cluster.get_status()["usable_bytes"]
    cluster.create_volume("disk", "1G", "write-through")
    disk = open_disk(cluster, "disk")
    payload = os.urandom(33 * BLOCK_SIZE)
    extent_count = usable_bytes // len(payload)
    for extent in range(extent_count):
        disk.write(payload, extent * MIB)
    with pytest.raises(nbd.Error, match="ENOSPC"):
        for extent in range(extent_count, extent_count * 21 // 20):
            disk.write(payload, extent * MIB)


def test_a_machine_keeps_its_replicas_when_one_disk_fails_or_drains(define_cluster):
    cluster = start_cluster_with_disks(define_cluster, [("a", "512M"), ("a", "1G"), ("b", "1536M")])
    create_filled_volume(cluster, "disk")
    cluster.destroy_nodes("pool-1")
    overwrite_volume(cluster, "disk")
    cluster.start_node("pool-1")
    overwrite_volume(cluster, "disk")
    wait_for_placement(cluster)
    cluster.run_command("pool", "drain", "pool-2", "--detach")
    data = overwrite_volume(cluster, "disk")
    cluster.wait_for_state("pool-2", "drained")
    empty_caches(cluster)
    cluster.destroy_nodes("pool-2", "pool-3")
    assert_contents(cluster, "disk", data)


def test_a_disk_is_drained_removed_added_and_replaced_under_load(define_cluster):
    cluster = start_cluster_with_disks(define_cluster, [("a", "2G"), ("a", "3G"), ("b", "4G")],
                                       failure_timeout=LOAD_FAILURE_TIMEOUT)
    data = create_filled_volume(cluster, "disk", 64 * MIB, "write-through")

    def start_empty_disk(name):
        cluster.destroy_nodes(name)
        cluster.start_node(name)
        wait_until(lambda: any(node["name"] == name and node["used_bytes"] > 0
                               for node in cluster.get_status()["pool_nodes"]), f"data on {name}")
        wait_for_placement(cluster)

    with run_verified_loads(cluster, [LoadOptions("vireo-durable", "library", 500)],
                            ["--threads=1", "--hosts=20"]):
        cluster.run_command("pool", "drain", "pool-1")
        cluster.run_command("pool", "remove", "pool-1")
        start_empty_disk("pool-1")
        start_empty_disk("pool-2")
    empty_caches(cluster)
    cluster.destroy_nodes("pool-3")
    assert_contents(cluster, "disk", data)


def test_overwrites_of_a_snapshot_fill_the_pool_and_its_deletion_returns_the_space(start_cluster):
    cluster = start_cluster(cache_size="256M", destage_age="1h", **SMALL_POOL)
    size = cluster.get_status()["pool_nodes"][0]["capacity_bytes"] * 2 // 3 // MIB * MIB
    old_data = create_filled_volume(cluster, "disk", size)
    cluster.run_command("snapshot", "create", "disk@old")
    disk = open_disk(cluster, "disk")
    new_data = bytearray(old_data)
    with pytest.raises(nbd.Error) as raised:
        for offset in range(0, size, MIB):
            disk.write(payload := os.urandom(MIB), offset)
            new_data[offset:offset + MIB] = payload
    assert raised.value.errnum == errno.ENOSPC
    cluster.kill_nodes("controller-2")
    disk.write(new_data[:MIB])
    disk.handle.flush()
    wait_until(lambda: cluster.run_query("volume", "show", "disk")["snapshot_bytes"] == offset,
               "the snapshot to hold each overwritten block")
    assert cluster.get_status()["snapshot_bytes"] == offset
    assert "held by snapshots" in cluster.run_command("status").stdout
    assert_contents(cluster, "disk@old", old_data)
    assert_contents(cluster, "disk", new_data)

    cluster.run_command("snapshot", "delete", "disk@old", "--detach")
    wait_until(lambda: get_pool_used_bytes(cluster) == 2 * size, "the space to return")
    assert cluster.run_query("volume", "show", "disk")["snapshot_bytes"] == 0
    assert_contents(cluster, "disk", overwrite_volume(cluster, "disk"))
