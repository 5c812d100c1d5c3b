"""Settings that would leave a cache or a pool node's file system without space."""

import os
import re

import nbd
import pytest

from harness import wait_until
from volume_data import MIB, open_disk, run_tool, set_dirty_mark


def test_writes_continue_with_a_destage_threshold_above_the_write_limit(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="20M", pool_capacity="256M",
                            destage_age="1h", slices=2)
    cluster.stop()
    path = cluster.directory / "cluster.toml"
    text, count = re.subn("destage_threshold = .*", "destage_threshold = 0.95", path.read_text())
    assert count == 1
    path.write_text(text)
    cluster.start()
    cluster.wait_for_health()
    cluster.create_volume("disk", 32 * MIB)
    set_dirty_mark(cluster, "disk")
    handle = open_disk(cluster, "disk").handle
    data = os.urandom(MIB)

    def is_write_complete(cookie):
        while handle.aio_in_flight() and handle.poll(100):
            pass
        return handle.aio_command_completed(cookie)

    for offset in range(0, 32 * MIB, MIB):
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
        wait_until(lambda: is_write_complete(cookie), f"the write at offset {offset}")
    assert handle.pread(MIB, 0) == data


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")
def test_a_capacity_that_includes_reserved_blocks_is_refused(start_cluster, scratch_directory):
    cluster = start_cluster(controllers=2, pool_capacity="256M")
    cluster.destroy_nodes("pool-1")
    image_path, data_directory = scratch_directory / "disk", cluster.directory / "pool-1"
    data_directory.mkdir(exist_ok=True)
    run_tool("mkfs.ext4", "-q", "-m", 40, image_path, "400M")
    run_tool("mount", "-o", "loop", image_path, data_directory)
    try:
        cluster.run_command("start", "--dir", cluster.directory, "pool-1", expected_status=1)
    finally:
        run_tool("umount", "--lazy", data_directory)
    assert "without its reserved blocks" in (cluster.directory / "logs/pool-1.log").read_text()
