"""Flush and FUA through every interface, followed by the loss of every cache.

Each case has a volume of its own, so that no other flush covers its writes.
"""

import contextlib
import os
import time
from pathlib import Path

import nbd
import pytest

from fault_campaign.load import Load, LoadOptions
from harness import wait_until
from library_host import WRITE_FUA, Host
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, LONG_FAILURE_TIMEOUT, MIB, assert_contents,
                         open_disk)

VOLUME_SIZE = 5 * MIB
SERVERS = ("agent", "controller-1")


@pytest.fixture
def cluster(start_cluster):
    """Destages only on request. A killed node is evicted without the failure timeout."""
    cluster = start_cluster(controllers=4, destage_age=LONG_DESTAGE_AGE,
                            failure_timeout=LONG_FAILURE_TIMEOUT)
    cluster.run_command("balancer", "pause")
    cluster.wait_for_health()
    return cluster


def create_dirty_volume(cluster, name, server="agent", policy="write-back"):
    """Returns a connection to the new volume, and its contents, which only the caches have."""
    def try_write():
        """A volume's first writes go through to the pool."""
        disk.write(data := bytearray(os.urandom(VOLUME_SIZE)))
        return cluster.get_status()["dirty_bytes"] >= dirty_bytes + VOLUME_SIZE and data

    cluster.create_volume(name, VOLUME_SIZE, policy)
    dirty_bytes = cluster.get_status()["dirty_bytes"]
    disk = open_disk(cluster, name, server)
    return disk, wait_until(try_write, "cached writes")


def flush_disk(disk):
    disk.wait_for_request(disk.handle.aio_flush())


def write_with_fua(disk, data, offset):
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    disk.wait_for_request(disk.handle.aio_pwrite(buffer, offset, flags=nbd.CMD_FLAG_FUA))


def assert_durable(cluster, expected_contents):
    """An unflushed volume shows that the loss of the caches does destroy data."""
    disk, unflushed_data = create_dirty_volume(cluster, "unflushed")
    disk.handle.shutdown()
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    for name in cluster.get_node_names("controller"):
        cluster.start_node(name)
    cluster.run_command("recover", "--all", "--accept-data-loss")
    assert open_disk(cluster, "unflushed").read(VOLUME_SIZE) != unflushed_data
    for name, expected in expected_contents.items():
        assert open_disk(cluster, name).read(len(expected)) == expected, name


def test_nbd_flush_covers_the_writes_of_every_connection(cluster):
    expected_contents = {}
    for server in SERVERS:
        for flush_server in ("same-connection", server, "controller-2"):
            name = f"{server}.{flush_server}"
            disk, expected_contents[name] = create_dirty_volume(cluster, name, server)
            if flush_server == server:
                disk.handle.shutdown()
                disk = open_disk(cluster, name, server)
            flush_disk(open_disk(cluster, name, flush_server) if flush_server == "controller-2"
                       else disk)
            disk.handle.shutdown()
            cluster.wait_for_destage()
    assert_durable(cluster, expected_contents)


@pytest.mark.parametrize("server", SERVERS)
def test_nbd_fua_covers_writes_trims_and_zeroes(cluster, server):
    disk, data = create_dirty_volume(cluster, "disk", server)
    flush_disk(disk)
    for offset in (0, 2 * MIB - 512):  # The second write spans extents.
        data[offset:offset + BLOCK_SIZE] = block = os.urandom(BLOCK_SIZE)
        write_with_fua(disk, block, offset)
    # Without FUA, zeroes in part of a block are cached like data.
    for submit, offset in ((disk.handle.aio_trim, 3 * MIB), (disk.handle.aio_zero, 4 * MIB)):
        data[offset:offset + 1024] = bytes(1024)
        disk.wait_for_request(submit(1024, offset, flags=nbd.CMD_FLAG_FUA))
    disk.handle.shutdown()
    assert_durable(cluster, {"disk": data})


@pytest.mark.parametrize("method", ["flush", "submit_flush", "fua"])
def test_library_write_is_durable(cluster, library, method):
    create_dirty_volume(cluster, "disk")
    host = Host(library, cluster.config_path)
    data = os.urandom(VOLUME_SIZE)
    host.submit_write_with_flags(0, data, WRITE_FUA if method == "fua" else 0, 1)
    assert host.drain_completions() == [(1, 0)]
    if method == "flush":
        host.flush()
    elif method == "submit_flush":
        host.submit_flush(2)
        assert host.drain_completions() == [(2, 0)]
    host.close()
    assert_durable(cluster, {"disk": data})


@pytest.mark.parametrize("event", ["move", "takeover"])
def test_flush_covers_writes_that_a_former_home_acknowledged(cluster, event):
    disk, data = create_dirty_volume(cluster, "disk")
    location = cluster.locate_offset("disk", 0)
    if event == "move":
        home, mirror = {*cluster.get_node_names("controller")} - {location["home"],
                                                                  *location["mirrors"]}
        cluster.run_command("slice", "move", location["first_key"], home, "--mirror", mirror)
        flush_disk(disk)
    else:
        with cluster.pause_node(location["home"]):
            cookie = disk.handle.aio_flush()
            assert not disk.poll_request(cookie, 0.3)
            cluster.destroy_nodes(location["home"])
        disk.wait_for_request(cookie)
        cluster.wait_for_health()
    disk.handle.shutdown()
    assert_durable(cluster, {"disk": data})


def commit_until_partial_flush(cluster, disk, data):
    """Returns once a flush completes while a controller without a copy of block 0 is paused."""
    location = cluster.locate_offset("disk", 0)
    name = min({*cluster.get_node_names("controller")} - {location["home"], *location["mirrors"]})

    def try_partial_flush():
        for _ in range(10):
            data[:BLOCK_SIZE] = os.urandom(BLOCK_SIZE)
            disk.write(data[:BLOCK_SIZE])
            flush_disk(disk)
        with cluster.pause_node(name):
            is_complete = disk.poll_request(cookie := disk.handle.aio_flush(), 0.15)
        if not is_complete:
            disk.wait_for_request(cookie)
        return is_complete

    wait_until(try_partial_flush, "a flush that needs only the written home and its mirror")


@pytest.mark.parametrize("event", ["second-writer", "takeover"])
def test_flush_of_a_sole_writer_covers_every_write(cluster, event):
    disk, data = create_dirty_volume(cluster, "disk")
    commit_until_partial_flush(cluster, disk, data)
    writer = open_disk(cluster, "disk", "controller-1") if event == "second-writer" else disk
    for offset in range(MIB - 512, VOLUME_SIZE - MIB, MIB):
        data[offset:offset + BLOCK_SIZE] = block = os.urandom(BLOCK_SIZE)
        writer.write(block, offset)
    if event == "takeover":
        cluster.destroy_nodes(cluster.locate_offset("disk", MIB)["home"])
    else:
        writer.handle.shutdown()
    flush_disk(disk)
    disk.handle.shutdown()
    cluster.wait_for_health()
    assert_durable(cluster, {"disk": data})


def test_only_a_battery_backed_volume_flushes_without_the_pool(cluster):
    default_disk, _ = create_dirty_volume(cluster, "default")
    disk, data = create_dirty_volume(cluster, "disk", policy="battery-backed")
    with cluster.pause_node("pool-1"), cluster.pause_node("pool-2"), cluster.pause_node("pool-3"):
        cookie = default_disk.handle.aio_flush()
        data[:BLOCK_SIZE] = os.urandom(BLOCK_SIZE)
        write_with_fua(disk, data[:BLOCK_SIZE], 0)
        flush_disk(disk)
        assert not default_disk.poll_request(cookie, 0.3)
    default_disk.wait_for_request(cookie)
    assert_contents(cluster, "disk", data)


def sum_counter(cluster, key):
    return sum(node[key] for node in cluster.get_status()["controllers"] if node["state"] == "up")


def test_takeover_under_flushes_of_many_volumes_evicts_no_running_controller(start_cluster):
    """The failure timeout is the default, and only flushes destage."""
    cluster = start_cluster(controllers=4, slices=4096, cache_size="256M",
                            destage_age=LONG_DESTAGE_AGE)
    cluster.wait_for_health()
    disk, data = create_dirty_volume(cluster, "disk")
    options = LoadOptions("vireo-databases", "library", 2000)
    load = Load(cluster, "load", options,
                ["--hosts=16", "--threads=1", "--set=data_size=64M", "--set=commit_logs=2"])
    with contextlib.ExitStack() as stack:
        stack.callback(load.kill)
        load.wait_for_traffic()
        assert cluster.get_status()["dirty_bytes"] >= VOLUME_SIZE
        cluster.destroy_nodes("controller-2")
        flush_disk(disk)
        cluster.wait_for_state("controller-2", "down")
        eviction_ns = time.monotonic_ns()
        destaged_bytes = sum_counter(cluster, "destaged_bytes_total")
        cluster.wait_for_health()
        # The load has 3,000 volumes.
        wait_until(lambda: sum_counter(cluster, "destaged_bytes_total")
                   >= destaged_bytes + 3000 * BLOCK_SIZE, "flushes of dirty volumes")
        load.check_running()
        load.interrupt()
        result = load.collect_result()
    assert result["violations"] == []
    assert result["exit_status"] == result["io_errors"] == result["wrong_answers"] == 0
    windows = load.get_windows(eviction_ns, time.monotonic_ns())
    for name in ("reads", "writes", "flushes", "commits"):
        assert sum(window[name]["count"] for window in windows) > 0, name
    assert [node.name for node in cluster.get_nodes()
            if " has been evicted" in Path(node.log_path).read_text()] == []
    disk.handle.shutdown()
    # The dirty blocks of the load's deleted volumes would count as those of another volume.
    wait_until(lambda: cluster.get_status()["dirty_bytes"] == 0, "clean caches")
    assert_durable(cluster, {"disk": data})
