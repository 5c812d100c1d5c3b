"""One host's requests, however long they take, do not stop the NBD clients of another."""

import os
import struct

import nbd

from harness import wait_until
from test_access_control import connect_nbd
from volume_data import MIB


def test_unfinished_writes_of_one_host_leave_memory_for_another(cluster):
    names = [f"slow-{index}" for index in range(16)]
    cluster.run_command("volume", "create", *names, "disk", "--size", 32 * MIB)
    cluster.create_host("host-1", *names)
    cluster.create_host("host-2", "disk")
    cluster.stop()
    with (cluster.directory / "cluster.toml").open("a") as file:
        for number in (1, 2):
            file.write(f"[[nbd_client]]\naddress = '127.0.1.{number}'\nhost = 'host-{number}'\n")
    cluster.start()

    writers = [connect_nbd(cluster, "controller-1", "127.0.1.1", name) for name in names]
    for writer in writers:
        os.write(writer.aio_get_fd(), struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 32 * MIB))
    reader = connect_nbd(cluster, "controller-1", "127.0.1.2", "disk")
    cookie = reader.aio_pread(nbd.Buffer(MIB), 0)
    wait_until(lambda: reader.poll(100) >= 0 and reader.aio_command_completed(cookie), "the read")
    # The read did not have to wait for the stall timeout.
    log_path = cluster.directory / cluster.get_node("controller-1").log_path
    assert "stalled with memory" not in log_path.read_text()
    assert all(writer.poll(0) == 0 for writer in writers)
