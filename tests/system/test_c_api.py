"""libsymblock against a running cluster, called through ctypes."""

import ctypes
import errno
import os
import random
import select
import subprocess

import pytest

from harness import find_binary
from library_host import LIBRARY_PATH, Host, call_function, expect_error, open_handle
from volume_data import set_dirty_mark

BUILD_DIRECTORY = find_binary().parents[1]
KIB = 1024
MIB = 1024 * KIB
VOLUME_SIZE = 128 * MIB


@pytest.fixture
def host(library, cluster):
    cluster.create_volume("disk", VOLUME_SIZE)
    host = Host(library, cluster.config_path)
    yield host
    host.close()


def test_library_exports_only_its_api():
    symbols = subprocess.check_output(
        ["nm", "--dynamic", "--defined-only", "--just-symbols", LIBRARY_PATH], text=True).split()
    assert "symblock_open_cluster@@SYMBLOCK_0" in symbols
    assert [name for name in symbols if not name.startswith("symblock_")] == []
    assert "[libsymblock.so.0]" in subprocess.check_output(["readelf", "-d", LIBRARY_PATH],
                                                           text=True)


def test_missing_configuration_file_is_named(library, tmp_path):
    with expect_error(errno.ENOENT, "missing.toml"):
        open_handle(library.symblock_open_cluster, os.fsencode(tmp_path / "missing.toml"))


def test_example_prints_only_its_own_output(cluster):
    cluster.create_volume("disk", VOLUME_SIZE)
    result = subprocess.run([BUILD_DIRECTORY / "examples" / "write_and_read", "disk"],
                            env=cluster.get_environment(), capture_output=True, text=True)
    assert (result.returncode, result.stdout, result.stderr) == (
        0, "65536 bytes read back unchanged\n", "")


def test_writes_and_trims_of_every_shape_match_a_model(host):
    generator = random.Random(1)
    expected = bytearray(VOLUME_SIZE)
    for length in (512, 4 * KIB, 13 * 512, MIB, 3 * MIB + 512, 32 * MIB):
        offset = generator.randrange(0, 8 * MIB, 512)
        expected[offset:offset + length] = data = generator.randbytes(length)
        host.write(offset, data)
        assert host.read(offset, length) == data
    for offset, length in ((512, 512), (MIB, 2 * MIB), (5 * MIB - 512, 9 * 512),
                           (20 * MIB + 512, 40 * MIB)):
        host.trim(offset, length)
        expected[offset:offset + length] = bytes(length)
    assert host.read(0, 32 * MIB) + host.read(32 * MIB, 32 * MIB) == expected[:64 * MIB]


def test_invalid_arguments_are_refused_and_change_nothing(library, host):
    with expect_error(errno.EINVAL, "offset 100"):
        host.write(100, b"x" * 512)
    with expect_error(errno.EINVAL, "length 100"):
        host.write(0, b"x" * 100)
    with expect_error(errno.EINVAL, "exceeds the maximum"):
        host.write(0, b"x" * (32 * MIB + 512))
    with expect_error(errno.ERANGE, f"size {VOLUME_SIZE}"):
        host.write(VOLUME_SIZE - 512, b"x" * 1024)
    with expect_error(errno.EINVAL, "buffer is null"):
        call_function(library.symblock_write, host.queue, host.volume, 0, 512, None)
    with expect_error(errno.EINVAL, "volume is null"):
        call_function(library.symblock_trim, host.queue, None, 0, 512)
    with expect_error(errno.EINVAL, "volume is null"):
        call_function(library.symblock_flush, host.queue, None)
    with expect_error(errno.EINVAL, "flags 0x3"):
        host.submit_write_with_flags(0, b"x" * 512, 3, 0)
    with expect_error(errno.EINVAL, "depth 0"):
        open_handle(library.symblock_open_queue, host.cluster, 0)
    with expect_error(errno.ENOENT, "'other'"):
        open_handle(library.symblock_open_volume, host.cluster, b"other")
    assert host.read(0, 4 * KIB) == host.read(VOLUME_SIZE - 4 * KIB, 4 * KIB) == bytes(4 * KIB)


def test_descriptor_is_readable_while_completions_wait(library, host):
    descriptor = library.symblock_get_queue_fd(host.queue)
    data = b"x" * 4 * KIB
    assert host.poll_completions() == []
    for index in range(Host.DEPTH):
        host.submit_write(index * MIB, data, index)
    with expect_error(errno.EAGAIN, "queue is full"):
        host.submit_write(0, data, 0)
    assert host.read(VOLUME_SIZE - 512, 512) == bytes(512)

    completions = []
    for _ in range(Host.DEPTH):
        assert select.select([descriptor], [], [], 60)[0]
        completions += host.poll_completions(capacity=1, timeout_ms=0)
    assert sorted(completions) == [(index, 0) for index in range(Host.DEPTH)]
    assert not select.select([descriptor], [], [], 0)[0]


def test_handle_follows_growth_and_never_reaches_a_successor(library, cluster, host):
    cluster.run_command("volume", "resize", "disk", "--size", 2 * VOLUME_SIZE)
    size = ctypes.c_uint64()
    call_function(library.symblock_get_volume_size, host.volume, ctypes.byref(size))
    assert size.value == 2 * VOLUME_SIZE
    host.write(VOLUME_SIZE, b"x" * 512)

    cluster.run_command("volume", "delete", "disk", "--accept-data-loss", "--detach")
    cluster.create_volume("disk", VOLUME_SIZE)
    with expect_error(errno.ENODEV, "deleted"):
        call_function(library.symblock_get_volume_size, host.volume, ctypes.byref(size))
    with expect_error(errno.ENODEV, "deleted"):
        host.write(0, b"x" * 512)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_failure_of_a_home_is_hidden(cluster, host, fault):
    set_dirty_mark(cluster, "disk")
    host.write(0, b"a" * MIB)
    home = cluster.locate_offset("disk", 0)["home"]
    data = b"b" * 4 * KIB
    with cluster.pause_node(home):
        for index in range(Host.DEPTH):
            host.submit_write(index * 4 * KIB, data, index)
        if fault == "kill":
            cluster.destroy_nodes(home)
        assert host.drain_completions() == [(index, 0) for index in range(Host.DEPTH)]
    assert host.read(0, MIB) == (data * Host.DEPTH).ljust(MIB, b"a")
