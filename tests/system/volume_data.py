"""Writes random data to volumes and compares their contents with it."""

import errno
import os
import subprocess

import nbd
import pytest

from harness import wait_until
from harness.disk import Disk

BLOCK_SIZE = 4096
MIB = 1 << 20
# With this destage age, data stays dirty for a whole test unless the cache fills.
LONG_DESTAGE_AGE = "1h"
# With this failure timeout, a paused or slow node is not evicted during a test.
LONG_FAILURE_TIMEOUT = "10min"
TOOL_TIMEOUT_SECONDS = 300


def open_disk(cluster, volume_name, node_name="agent"):
    return Disk(cluster.get_volume_uri(volume_name, node_name))


def detach_after_last_request(cluster, volume_name):
    """Waits until a closed connection's requests have finished, which ends its attachment."""
    wait_until(lambda: cluster.run_command("volume", "detach", volume_name,
                                           expected_status=None).returncode == 0,
               f"the end of a connection to {volume_name}")


def overwrite_volume(cluster, volume_name, node_name="agent"):
    """Fills the volume with new random data, and returns that data."""
    disk = open_disk(cluster, volume_name, node_name)
    data = os.urandom(disk.size)
    disk.write(data)
    return data


def get_dirty_mark(cluster, volume_name):
    return cluster.run_query("volume", "show", volume_name)["dirty_mark"]


def set_dirty_mark(cluster, volume_name):
    """Writes zeros to the first block until the volume's writes are cached."""
    def try_set_mark():
        disk.write(bytes(min(BLOCK_SIZE, disk.size)))
        return get_dirty_mark(cluster, volume_name) == "set"

    disk = open_disk(cluster, volume_name)
    wait_until(try_set_mark, f"the dirty mark of {volume_name} to be set")


def create_filled_volume(cluster, volume_name, size=16 * MIB, policy="write-back"):
    cluster.create_volume(volume_name, size, policy)
    if policy != "write-through":
        set_dirty_mark(cluster, volume_name)
    return overwrite_volume(cluster, volume_name)


def find_different_blocks(actual, expected):
    return [offset // BLOCK_SIZE for offset in range(0, max(len(actual), len(expected)), BLOCK_SIZE)
            if actual[offset:offset + BLOCK_SIZE] != expected[offset:offset + BLOCK_SIZE]]


def assert_contents(cluster, volume_name, expected, node_name="agent"):
    disk = open_disk(cluster, volume_name, node_name)
    block_indices = find_different_blocks(disk.read(disk.size), expected)
    assert not block_indices, (f"{len(block_indices)} blocks of {volume_name} differ through "
                               f"{node_name}, starting with {block_indices[:8]}")


def assert_read_fails(cluster, volume_name, offset=0):
    disk = open_disk(cluster, volume_name)
    with pytest.raises(nbd.Error) as raised:
        disk.read(BLOCK_SIZE, offset)
    disk.handle.shutdown()
    assert raised.value.errnum == errno.EIO


def empty_caches(cluster):
    """Restarts the cluster, so that the next read of each block comes from the pool."""
    cluster.stop()
    cluster.start()


def get_pool_used_bytes(cluster):
    return sum(node["used_bytes"] for node in cluster.get_status()["pool_nodes"])


def measure_disk_usage(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))


def run_tool(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True,
                            timeout=TOOL_TIMEOUT_SECONDS, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout
