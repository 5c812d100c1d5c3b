"""Requests that wait for a pool node delay no other volume of the same agent."""

import collections
import os

import nbd

from harness.disk import Disk
from host_agent import run_agent
from volume_data import BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume

REQUEST_ID_WINDOW_SIZE = 16384
# More than the 4 MiB of credit that a volume can have on one connection.
WAITING_TRIM_COUNT = 1100
QUEUE_DEPTH = 64


def submit_durable_requests(disk):
    """Returns the cookies of a flush, and of a FUA write and trims that zero the first block."""
    zeros = nbd.Buffer.from_bytearray(bytearray(BLOCK_SIZE))
    cookies = [disk.handle.aio_flush(), disk.handle.aio_pwrite(zeros, 0, flags=nbd.CMD_FLAG_FUA)]
    cookies += [disk.handle.aio_trim(BLOCK_SIZE, 0) for _ in range(WAITING_TRIM_COUNT)]
    while disk.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        disk.handle.poll(-1)
    return cookies


def write_blocks(disk, write_count):
    cookies = collections.deque()
    for index in range(write_count):
        cookies.append(disk.submit_write(bytes(BLOCK_SIZE), index * BLOCK_SIZE % disk.size))
        if len(cookies) == QUEUE_DEPTH:
            disk.wait_for_request(cookies.popleft())
    for cookie in cookies:
        disk.wait_for_request(cookie)


def test_waiting_requests_delay_no_other_volume_of_the_agent(start_cluster):
    cluster = start_cluster(pool_nodes=2, destage_age=LONG_DESTAGE_AGE)
    cluster.run_command("balancer", "pause")
    cluster.wait_for_health()
    waiting_data = create_filled_volume(cluster, "waiting", MIB)
    data = os.urandom(len(create_filled_volume(cluster, "other")))
    with run_agent(cluster.create_host("host", "waiting", "other"), "--threads", "1") as get_uri:
        waiting_disk, other_disk = Disk(get_uri("waiting")), Disk(get_uri("other"))
        cluster.kill_nodes("pool-1")
        cookies = submit_durable_requests(waiting_disk)
        write_blocks(other_disk, REQUEST_ID_WINDOW_SIZE + QUEUE_DEPTH)
        other_disk.write(data)
        assert not waiting_disk.poll_request(cookies[0], 0.1)
        assert waiting_disk.handle.aio_in_flight() == len(cookies)

        cluster.start_node("pool-1")
        for cookie in cookies:
            waiting_disk.wait_for_request(cookie)
    assert_contents(cluster, "waiting", bytes(BLOCK_SIZE) + waiting_data[BLOCK_SIZE:])
    assert_contents(cluster, "other", data)


def test_waiting_fua_write_delays_no_plain_write_of_a_new_connection(start_cluster):
    cluster = start_cluster(pool_nodes=2, destage_age=LONG_DESTAGE_AGE)
    cluster.run_command("balancer", "pause")
    cluster.wait_for_health()
    create_filled_volume(cluster, "disk", MIB)
    old_disk = Disk(cluster.get_volume_uri("disk"))
    cluster.kill_nodes("pool-1")
    zeros = nbd.Buffer.from_bytearray(bytearray(BLOCK_SIZE))
    fua_cookie = old_disk.handle.aio_pwrite(zeros, 0, flags=nbd.CMD_FLAG_FUA)
    old_disk.write(bytes(BLOCK_SIZE), BLOCK_SIZE)
    new_disk = Disk(cluster.get_volume_uri("disk"))
    cookie = new_disk.submit_write(bytes(BLOCK_SIZE), 2 * BLOCK_SIZE)
    assert new_disk.poll_request(cookie, 3)
    assert not old_disk.poll_request(fua_cookie, 0.1)
