"""Large writes across slices, while `slice move` keeps moving the slice of their first block."""

import concurrent.futures
import itertools
import os
import threading

import pytest

from library_host import WRITE_FUA, Host
from volume_data import BLOCK_SIZE, LONG_FAILURE_TIMEOUT, MIB, assert_contents

WRITE_SIZE = 32 * MIB
WRITE_OFFSET = MIB - BLOCK_SIZE
MOVE_COUNT = 6
# An interrupted write needs up to three epochs: to undo its locks, to write, and to flush.
MAX_MOVES_PER_WRITE = 6


@pytest.mark.parametrize("controller_count", [2, 3], ids=["swaps", "copies"])
def test_large_writes_complete_while_their_slice_keeps_moving(start_cluster, library,
                                                              controller_count):
    cluster = start_cluster(controllers=controller_count, failure_timeout=LONG_FAILURE_TIMEOUT,
                            cache_size="512M")
    cluster.run_command("balancer", "pause")
    cluster.create_volume("disk", WRITE_OFFSET + WRITE_SIZE)
    host = Host(library, cluster.create_host("db-1", "disk"))
    cluster.wait_for_health()
    key = cluster.locate_offset("disk", WRITE_OFFSET)["first_key"]
    names = cluster.get_node_names("controller")
    stop_event = threading.Event()
    move_count = 0

    def move_repeatedly():
        nonlocal move_count
        for home, mirror in itertools.cycle(zip(names, names[-1:] + names[:-1])):
            if stop_event.is_set():
                return
            cluster.run_command("slice", "move", key, home, "--mirror", mirror)
            move_count += 1

    with concurrent.futures.ThreadPoolExecutor() as executor:
        mover = executor.submit(move_repeatedly)
        try:
            while move_count < MOVE_COUNT and not mover.done():
                data = os.urandom(WRITE_SIZE)
                first_move_count = move_count
                host.submit_write_with_flags(WRITE_OFFSET, data, WRITE_FUA, 0)
                while not (completions := host.poll_completions(timeout_ms=10)):
                    assert move_count - first_move_count <= MAX_MOVES_PER_WRITE
                assert completions == [(0, 0)]
        finally:
            stop_event.set()
        mover.result()
    host.close()
    assert_contents(cluster, "disk", bytes(WRITE_OFFSET) + data)
