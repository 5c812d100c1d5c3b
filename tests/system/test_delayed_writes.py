"""Writes that outlast their grant or their process."""

import ctypes
import errno
import multiprocessing
import os
import time

import nbd
import pytest

from harness import wait_until
from host_agent import run_agent
from library_host import LIBRARY_PATH, Host, expect_error
from volume_data import BLOCK_SIZE, LONG_FAILURE_TIMEOUT, MIB, assert_contents, create_filled_volume


@pytest.mark.parametrize("restriction", [["revoke"], ["grant", "--read-only"]])
def test_handles_from_before_a_revocation_cannot_use_a_later_grant(cluster, library, restriction):
    data = create_filled_volume(cluster, "disk", MIB)
    config_path = cluster.create_host("db-1", "disk")
    with run_agent(config_path) as get_uri:
        old_host, old_connection = Host(library, config_path), nbd.NBD()
        old_connection.connect_uri(get_uri("disk"))
        cluster.run_command("host", *restriction, "db-1", "disk")
        cluster.run_command("host", "grant", "db-1", "disk")
        with pytest.raises(nbd.Error, match="EPERM"):
            old_connection.pwrite(bytes(BLOCK_SIZE), 0)
        with expect_error(errno.EACCES, "no grant"):
            old_host.trim(0, BLOCK_SIZE)
        assert old_host.read(0, MIB) == data
        old_host.close()
        old_connection.shutdown()
        wait_until(lambda: not cluster.run_query("volume", "show", "disk")["attached_hosts"],
                   "the old connection to end")

        connection = nbd.NBD()
        connection.connect_uri(get_uri("disk"))
        connection.pwrite(bytes(MIB), 0)
    assert_contents(cluster, "disk", bytes(MIB))


def exit_during_write(config_path, offset, barrier):
    host = Host(ctypes.CDLL(str(LIBRARY_PATH)), config_path)
    host.write(offset, bytes(2 * BLOCK_SIZE))
    barrier.wait()
    barrier.wait()
    data = b"1" * 2 * BLOCK_SIZE
    host.submit_write(offset, data, 0)
    time.sleep(0.2)
    os._exit(0)


def find_independent_boundary(cluster):
    """Returns an extent's offset, and the preceding extent's mirror, which has no copy of it."""
    for offset in range(MIB, 256 * MIB, MIB):
        [mirror] = cluster.locate_offset("disk", offset - BLOCK_SIZE)["mirrors"]
        location = cluster.locate_offset("disk", offset)
        if mirror not in (location["home"], *location["mirrors"]):
            return offset, mirror
    raise AssertionError("every pair of adjacent extents shares a controller")


def test_write_of_an_exited_process_does_not_replace_that_of_its_successor(start_cluster, library):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)
    cluster.create_volume("disk", 256 * MIB)
    config_path = cluster.create_host("db-1", "disk")
    cluster.wait_for_health()
    offset, mirror = find_independent_boundary(cluster)
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(2, timeout=60)
    process = context.Process(target=exit_during_write, daemon=True,
                              args=(config_path, offset - BLOCK_SIZE, barrier))
    process.start()
    barrier.wait()
    data = b"2" * BLOCK_SIZE
    with cluster.pause_node(mirror):
        barrier.wait()
        process.join()
        successor = Host(library, config_path)
        successor.submit_write(offset, data, 1)
        time.sleep(0.5)
    assert successor.drain_completions() == [(1, 0)]
    successor.read(offset - BLOCK_SIZE, BLOCK_SIZE)  # Waits for the lock of the first write.
    assert successor.read(offset, BLOCK_SIZE) == data
    successor.close()
