"""The kernel reports that an fsync of a pool node's file has failed."""

import os
from pathlib import Path

import pytest

from faulty_disk import attach_faulty_disk
from harness import wait_until
from volume_data import MIB, assert_contents, create_filled_volume, empty_caches, open_disk

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")

VOLUME_SIZE = 4 * MIB


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(controllers=2, pool_nodes=2, pool_capacity="128M")
    create_filled_volume(cluster, "disk", VOLUME_SIZE, "write-through")
    return cluster


@pytest.fixture
def failure_count(cluster, scratch_directory):
    """Its value is the number of pool-1's next fsync calls that fail."""
    cluster.stop()
    path = Path(cluster.get_node("pool-1").data_dir, "shard-0.pool")
    with attach_faulty_disk(path, scratch_directory) as file:
        cluster.start()
        cluster.wait_for_health()
        yield file.remaining_failure_count
        cluster.kill_nodes("pool-1")


def assert_contents_of_faulty_disk(cluster, expected):
    """Destroys the other replica before pool-1 can catch up from it."""
    cluster.kill_nodes("pool-1", "pool-2")
    cluster.erase_storage("pool-2")
    cluster.start()
    cluster.wait_for_health()
    empty_caches(cluster)
    assert_contents(cluster, "disk", expected)


def test_a_write_is_repeated_after_a_failed_sync(cluster, failure_count):
    disk = open_disk(cluster, "disk")
    data = os.urandom(VOLUME_SIZE)
    for offset in range(0, VOLUME_SIZE, MIB):
        failure_count.value = 1
        disk.write(data[offset:offset + MIB], offset)
        assert failure_count.value == 0
    wait_until(lambda: cluster.get_node_status("pool-1")["disk_errors_total"], "the error count")
    assert "Disk errors or unrepairable blocks: pool-1" in cluster.run_command("status").stdout
    assert_contents_of_faulty_disk(cluster, data)


def test_a_node_whose_syncs_keep_failing_is_evicted_and_returns(cluster, failure_count):
    disk = open_disk(cluster, "disk")
    data = os.urandom(VOLUME_SIZE)
    failure_count.value = 1 << 30
    write = disk.submit_write(data[:MIB], 0)
    assert not disk.poll_request(write, timeout_seconds=1)
    cluster.wait_for_state("pool-1", "down")
    assert not disk.poll_request(write, timeout_seconds=1)
    assert "Input/output error" in Path(cluster.get_node("pool-1").log_path).read_text()

    failure_count.value = 0
    disk.wait_for_request(write)
    disk.write(data[MIB:], MIB)
    cluster.wait_for_health()
    assert_contents_of_faulty_disk(cluster, data)
