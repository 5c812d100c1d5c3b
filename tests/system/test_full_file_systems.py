"""The file systems of all nodes fill up together."""

import contextlib
import errno
import os
import shutil
import time

import nbd
import pytest

from harness import wait_until
from test_cache_image import create_images, list_images
from test_etcd_membership import wait_for_members
from volume_data import (LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume, open_disk,
                         run_tool)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")

WRITE_TIMEOUT_SECONDS = 20


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(controllers=2, cache_size="32M", pool_nodes=3, pool_capacity="256M")


@contextlib.contextmanager
def mount_data_directories(cluster, node_names, size="300M"):
    """Moves each node's data_dir to its own tmpfs, and yields their paths."""
    directories = [cluster.directory / name for name in node_names]
    cluster.stop()
    with contextlib.ExitStack() as stack:
        for directory in directories:
            original = directory.rename(directory.with_suffix(".original"))
            directory.mkdir()
            run_tool("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", directory)
            stack.callback(run_tool, "umount", "--lazy", directory)
            run_tool("cp", "-aT", "--sparse=always", original, directory)
        cluster.start()
        cluster.wait_for_health()
        yield directories


def fill_file_system(directory, free_size=0):
    with open(directory / "filler", "ab", buffering=0) as file:
        while shutil.disk_usage(directory).free > free_size:
            with contextlib.suppress(OSError):
                file.write(bytes(MIB))


def test_changes_are_stored_while_every_file_system_is_full(cluster):
    names = cluster.get_node_names("controller") + cluster.get_node_names("pool")
    with mount_data_directories(cluster, names) as directories:
        data = create_filled_volume(cluster, "disk", MIB, "write-through")
        cluster.create_volume("spare", MIB)
        for directory in directories:
            wait_until(lambda: b"spare" in (directory / "map").read_bytes(), f"{directory}/map")
            fill_file_system(directory)
        cluster.run_command("volume", "delete", "spare", "--accept-data-loss")
        assert_contents(cluster, "disk", data)
        new_names = [f"new-{index}" for index in range(5)]
        for name in new_names:
            for directory in directories:
                fill_file_system(directory)
            cluster.create_volume(name, MIB)

        cluster.kill_nodes(*cluster.get_node_names())
        for directory in directories:
            (directory / "filler").unlink()
        cluster.erase_storage("etcd-1")
        cluster.start_node("etcd-1", "--bootstrap")
        wait_for_members(cluster, "etcd-1")
        result = cluster.run_command("etcd", "reseed", "--dir", cluster.directory)
        assert "ignoring the rest" not in result.stderr
        cluster.start()
        assert sorted(cluster.get_volume_names()) == ["disk", *new_names]
        assert_contents(cluster, "disk", data)


@pytest.mark.xfail(reason="a committed write-through record is retried until the pool stores it",
                   strict=False, raises=pytest.fail.Exception)
def test_the_write_that_fills_every_file_system_gets_enospc(cluster):
    with mount_data_directories(cluster, cluster.get_node_names("pool")) as directories:
        cluster.create_volume("disk", 256 * MIB, "write-through")
        handle = open_disk(cluster, "disk").handle
        for directory in directories:
            fill_file_system(directory, 16 * MIB)
        buffer = nbd.Buffer.from_bytearray(bytearray(os.urandom(MIB)))
        with pytest.raises(nbd.Error) as raised:
            for offset in range(0, 256 * MIB, MIB):
                cookie = handle.aio_pwrite(buffer, offset)
                deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
                while not handle.aio_command_completed(cookie):
                    if time.monotonic() > deadline:
                        for directory in directories:
                            (directory / "filler").unlink()
                        pytest.fail(f"the write at offset {offset} has no reply")
                    handle.poll(100)
        assert raised.value.errnum == errno.ENOSPC


def enable_image_preallocation(cluster):
    path = cluster.directory / "cluster.toml"
    path.write_text("preallocate_cache_images = true\n" + path.read_text())


def test_cache_images_are_saved_on_full_file_systems(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="32M", destage_age=LONG_DESTAGE_AGE)
    enable_image_preallocation(cluster)
    with mount_data_directories(cluster, cluster.get_node_names("controller")) as directories:
        for directory in directories:
            fill_file_system(directory)
        data = create_images(cluster)
        assert len(list_images(cluster)) == 2
        cluster.start()
        assert_contents(cluster, "disk", data)
        wait_until(lambda: not list_images(cluster), "the images' deletion")


def test_a_controller_does_not_start_without_space_for_its_cache_images(cluster):
    with mount_data_directories(cluster, ["controller-1"]) as [directory]:
        data = create_filled_volume(cluster, "disk", MIB)
        cluster.kill_nodes("controller-1")
        enable_image_preallocation(cluster)
        fill_file_system(directory, 20 * MIB)
        result = cluster.run_command("start", "--dir", cluster.directory, "controller-1",
                                     expected_status=1)
        assert "for two cache images" in result.stderr
        assert shutil.disk_usage(directory).free > 10 * MIB
        (directory / "filler").unlink()
        cluster.start_node("controller-1")
        assert_contents(cluster, "disk", data)
