"""Requests that wait for a pool node delay no other volume of the same agent."""

import collections
import os

import nbd

from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         open_disk)

REQUEST_ID_WINDOW_SIZE = 16384
# More than the 4 MiB of credit that a volume can have on one connection.
WAITING_TRIM_COUNT = 1100
QUEUE_DEPTH = 64


def test_waiting_requests_delay_no_other_volume_of_the_agent(start_cluster):
    cluster = start_cluster(pool_nodes=2, destage_age=LONG_DESTAGE_AGE)
    cluster.run_command("balancer", "pause")
    cluster.wait_for_health()
    waiting_data = create_filled_volume(cluster, "waiting", MIB)
    data = os.urandom(len(create_filled_volume(cluster, "other")))
    waiting_disk, other_disk = open_disk(cluster, "waiting"), open_disk(cluster, "other")
    cluster.kill_nodes("pool-1")

    zeros = nbd.Buffer.from_bytearray(bytearray(BLOCK_SIZE))
    waiting_cookies = [waiting_disk.handle.aio_flush(),
                       waiting_disk.handle.aio_pwrite(zeros, 0, flags=nbd.CMD_FLAG_FUA)]
    for _ in range(WAITING_TRIM_COUNT):
        waiting_cookies.append(waiting_disk.handle.aio_trim(BLOCK_SIZE, 0))
    while waiting_disk.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        waiting_disk.handle.poll(-1)

    cookies = collections.deque()
    for index in range(REQUEST_ID_WINDOW_SIZE + QUEUE_DEPTH):
        cookies.append(other_disk.submit_write(bytes(BLOCK_SIZE), index * BLOCK_SIZE % len(data)))
        if len(cookies) == QUEUE_DEPTH:
            other_disk.wait_for_request(cookies.popleft())
    for cookie in cookies:
        other_disk.wait_for_request(cookie)
    other_disk.write(data)
    assert not waiting_disk.poll_request(waiting_cookies[0], 0.1)
    assert waiting_disk.handle.aio_in_flight() == len(waiting_cookies)

    cluster.start_node("pool-1")
    for cookie in waiting_cookies:
        waiting_disk.wait_for_request(cookie)
    assert_contents(cluster, "waiting", bytes(BLOCK_SIZE) + waiting_data[BLOCK_SIZE:])
    assert_contents(cluster, "other", data)
