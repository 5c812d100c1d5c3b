"""The file system of a node's data_dir is frozen, so that its writes never complete."""

import contextlib
import os
import re
import signal
import subprocess
import urllib.request
from pathlib import Path

import pytest

from harness import find_binary, wait_until
from volume_data import (MIB, assert_contents, create_filled_volume, empty_caches, overwrite_volume,
                         run_tool)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(controllers=2, cache_size="32M", pool_nodes=3, pool_capacity="256M")


@pytest.fixture
def mount_file_system(cluster, scratch_directory):
    """Returns a function that moves a node's data_dir to a new ext4, and returns its path."""
    with contextlib.ExitStack() as stack:
        def mount_data_directory(node_name):
            cluster.stop()
            data_directory = cluster.directory / node_name
            image_path = scratch_directory / node_name
            run_tool("mkfs.ext4", "-q", "-d", data_directory, image_path, "400M")
            run_tool("mount", "-o", "loop", image_path, data_directory)
            stack.callback(run_tool, "umount", "--lazy", data_directory)
            cluster.start()
            cluster.wait_for_health()
            return data_directory

        yield mount_data_directory


@contextlib.contextmanager
def freeze_file_system(mount_point):
    assert Path(mount_point).is_mount()
    run_tool("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_tool("fsfreeze", "--unfreeze", mount_point)


def has_stall_risk(cluster, node_name):
    return any("no progress" in risk and node_name in risk
               for risk in cluster.get_status()["risks"])


def wait_for_log_line(cluster, node_name, text):
    log_path = Path(cluster.get_node(node_name).log_path)
    wait_until(lambda: text in log_path.read_text(), f"'{text}' in {log_path}")


def wait_for_stall_reports(cluster, node_name):
    wait_until(lambda: has_stall_risk(cluster, node_name), f"a risk that names {node_name}")
    wait_for_log_line(cluster, node_name, f"the disk of {node_name} has made no progress")
    with urllib.request.urlopen(cluster.get_node(node_name).metrics_uri) as response:
        assert re.search(r"^symblock_disk_stalled{.*} 1$", response.read().decode(), re.MULTILINE)


def test_a_pool_node_is_replaced_and_rejoins(cluster, mount_file_system):
    mount_point = mount_file_system("pool-1")
    create_filled_volume(cluster, "disk", 64 * MIB)
    with freeze_file_system(mount_point):
        wait_for_stall_reports(cluster, "pool-1")
        data = overwrite_volume(cluster, "disk")
        cluster.run_command("pool", "drain", "pool-1")
        assert cluster.get_node_status("pool-1")["state"] == "down"
    cluster.run_command("pool", "resume", "pool-1")
    cluster.wait_for_state("pool-1", "up")
    assert not has_stall_risk(cluster, "pool-1")
    empty_caches(cluster)
    assert_contents(cluster, "disk", data)


def test_lowering_the_replica_count_keeps_the_only_disk_that_works(cluster, mount_file_system):
    cluster.run_command("pool", "set", "--replicas", 3)
    cluster.wait_for_health()
    data = create_filled_volume(cluster, "disk", policy="write-through")
    names = ["pool-1", "pool-2"]
    mount_points = [mount_file_system(name) for name in names]
    with freeze_file_system(mount_points[0]), freeze_file_system(mount_points[1]):
        cluster.run_command("pool", "set", "--replicas", 2)
        for name in names:
            wait_for_stall_reports(cluster, name)
        for name in names:
            cluster.send_signal(name, signal.SIGKILL)
    cluster.destroy_nodes(*names)
    for name in names:
        cluster.start_node(name)
    cluster.wait_for_health()
    assert_contents(cluster, "disk", data)


def test_a_controller_is_reported_and_keeps_serving(cluster, mount_file_system):
    with freeze_file_system(mount_file_system("controller-1")):
        data = create_filled_volume(cluster, "disk")
        wait_for_stall_reports(cluster, "controller-1")
        assert cluster.get_status()["health"] == "degraded"
        assert cluster.get_node_status("controller-1")["state"] == "up"
        assert_contents(cluster, "disk", data)
    cluster.wait_for_health()


def test_a_stall_at_the_start_is_logged_and_the_node_can_be_removed(cluster, mount_file_system):
    mount_point = mount_file_system("pool-1")
    data = create_filled_volume(cluster, "disk", policy="write-through")
    cluster.kill_nodes("pool-1")
    with contextlib.ExitStack() as stack, freeze_file_system(mount_point):
        process = subprocess.Popen(
            [find_binary(), "run", "pool", "--cluster-file", cluster.directory / "cluster.toml",
             "pool-1"], stderr=stack.enter_context(open(cluster.get_node("pool-1").log_path, "a")))
        stack.callback(process.wait)
        stack.callback(process.kill)
        wait_for_log_line(cluster, "pool-1", "still opening data_dir")
        cluster.wait_for_health()
        cluster.run_command("pool", "remove", "pool-1")
        assert_contents(cluster, "disk", data)
