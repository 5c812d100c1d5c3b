"""The file system of one of two pool nodes fills up."""

import errno
import os
import time

import nbd
import pytest

from test_full_file_systems import WRITE_TIMEOUT_SECONDS, fill_file_system, mount_data_directories
from volume_data import MIB, create_filled_volume, open_disk

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")


@pytest.mark.xfail(reason="a plain write waits for space instead of failing",
                   strict=False, raises=pytest.fail.Exception)
def test_the_first_writes_of_a_connection_get_replies(start_cluster):
    cluster = start_cluster(controllers=3, cache_size="32M", pool_nodes=2, pool_capacity="256M")
    with mount_data_directories(cluster, ["pool-1"]) as [directory]:
        create_filled_volume(cluster, "old", 2 * MIB, "write-through")
        cluster.create_volume("new", 128 * MIB)
        handle = open_disk(cluster, "new").handle
        fill_file_system(directory)
        buffer = nbd.Buffer.from_bytearray(bytearray(os.urandom(MIB // 8)))
        try:
            for offset in range(0, 128 * MIB, MIB):
                cookie = handle.aio_pwrite(buffer, offset)
                deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
                while not handle.aio_command_completed(cookie):
                    if time.monotonic() > deadline:
                        pytest.fail(f"the write at offset {offset} has no reply")
                    handle.poll(100)
        except nbd.Error as error:
            assert error.errnum == errno.ENOSPC
        finally:
            (directory / "filler").unlink()
