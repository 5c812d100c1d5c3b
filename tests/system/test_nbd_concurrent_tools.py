"""Unmodified NBD clients write the same blocks at once, while those blocks' home crashes."""

import os
import subprocess

import pytest

from harness import wait_until
from host_agent import run_agent
from volume_data import (BLOCK_SIZE, MIB, TOOL_TIMEOUT_SECONDS, assert_contents, open_disk,
                         run_tool, set_dirty_mark)

IMAGE_SIZE = 16 * MIB
FIO_SIZE = 16 * BLOCK_SIZE  # Follows the image.


def start_copies(image_path, uris):
    commands = [command for uri in uris for command in (
        ["nbdcopy", "--connections=4", "--threads=4", "--flush", image_path, uri],
        ["qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", image_path, uri])]
    return [subprocess.Popen(command) for command in commands]


@pytest.mark.parametrize("policy", ["write-back", "write-through"])
def test_tools_overwrite_each_other_through_a_crash(cluster, scratch_directory, policy):
    cluster.create_volume("disk", IMAGE_SIZE + FIO_SIZE, policy)
    if policy == "write-back":
        set_dirty_mark(cluster, "disk")
    cluster.wait_for_health()
    home = cluster.locate_offset("disk", IMAGE_SIZE)["home"]
    survivor = min({*cluster.get_node_names("controller")} - {home})
    image_path = scratch_directory / "image.raw"
    disk = open_disk(cluster, "disk")
    fio_options = ["fio", "--ioengine=nbd", "--bs=4k", f"--offset={IMAGE_SIZE}",
                   f"--size={FIO_SIZE}", "--verify=pattern", "--verify_pattern=%o"]
    with run_agent(cluster.create_host("host", "disk")) as get_uri:
        uris = [get_uri("disk"), *(cluster.get_volume_uri("disk", name)
                                   for name in ("agent", survivor))]
        jobs = [option for uri in uris for option in ("--name=writer", f"--uri={uri}")]
        with subprocess.Popen([*fio_options, "--rw=randwrite", "--iodepth=4", "--do_verify=0",
                               "--time_based", "--runtime=8", *jobs], cwd=scratch_directory) as fio:
            wait_until(lambda: any(disk.read(BLOCK_SIZE, IMAGE_SIZE)), "fio's first writes")
            for round_index in range(3):
                image_path.write_bytes(os.urandom(IMAGE_SIZE))
                copies = start_copies(image_path, uris)
                if round_index == 0:
                    first_block = image_path.read_bytes()[:BLOCK_SIZE]
                    wait_until(lambda: disk.read(BLOCK_SIZE) == first_block, "the first copy")
                    cluster.kill_nodes(home)
                assert [copy.wait(TOOL_TIMEOUT_SECONDS) for copy in copies] == [0] * len(copies)
                assert disk.read(IMAGE_SIZE) == image_path.read_bytes()
            assert fio.wait(TOOL_TIMEOUT_SECONDS) == 0
    run_tool(*fio_options, "--name=reader", f"--uri={uris[1]}", "--rw=read", cwd=scratch_directory)
    assert_contents(cluster, "disk", image_path.read_bytes() + disk.read(FIO_SIZE, IMAGE_SIZE),
                    survivor)


@pytest.mark.parametrize("trim_count", [1, 3])
def test_longest_trims_over_tcp_complete_beside_a_writer_of_other_blocks(cluster, trim_count):
    """The writer's blocks collide with the trims' in the homes, which challenge most parts."""
    stride = 4096 * MIB
    length = stride - 1024
    fio_offset = trim_count * stride
    cluster.create_volume("disk", fio_offset + 32 * MIB)
    disk = open_disk(cluster, "disk")
    block = b"a" * BLOCK_SIZE
    offsets = [*range(0, fio_offset, MIB), fio_offset - BLOCK_SIZE]
    for offset in offsets:
        disk.write(block, offset)
    with subprocess.Popen(["fio", "--name=writer", "--ioengine=nbd", "--rw=randwrite", "--thread",
                           f"--uri={cluster.get_volume_uri('disk')}", f"--offset={fio_offset}",
                           "--size=32M", "--iodepth=4", "--time_based", "--runtime=600"]) as fio:
        try:
            wait_until(lambda: any(disk.read(MIB, fio_offset)), "fio's first writes")
            for cookie in [disk.handle.aio_trim(length, start + 512)
                           for start in range(0, fio_offset, stride)]:
                disk.wait_for_request(cookie)
            assert fio.poll() is None
        finally:
            fio.kill()
    expected = {start: block[:512].ljust(BLOCK_SIZE, b"\0")
                for start in range(0, fio_offset, stride)}
    expected[offsets[-1]] = block[:512].rjust(BLOCK_SIZE, b"\0")
    for offset in offsets:
        assert disk.read(BLOCK_SIZE, offset) == expected.get(offset, bytes(BLOCK_SIZE)), offset
