"""The capacity that survives a failure, blocked rebuilds, and preallocated files."""

import contextlib
import os
import shutil
import subprocess
import time

import pytest

from harness import find_binary, wait_until
from node_metrics import list_values
from test_full_file_systems import fill_file_system, mount_data_directories
from volume_data import (MIB, assert_contents, create_filled_volume, empty_caches,
                         measure_disk_usage, open_disk, run_tool)

FOUR_MACHINES = {"controllers": 2, "pool_nodes": 4, "pool_capacity": "192M"}
USAGE_REPORT_SECONDS = 2  # Twice the interval at which a pool shard reports its size.
CAPACITY_RISK = "after its largest failure domain fails"
requires_mounts = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")


def write_spread_data(cluster, size):
    """Writes `size` bytes in quarters of extents, which the hash spreads evenly."""
    cluster.create_volume("disk", "4G")
    disk = open_disk(cluster, "disk")
    payload = os.urandom(MIB // 4)
    for extent in range(size // len(payload)):
        disk.write(payload, extent * MIB)
    disk.handle.flush()
    return disk, payload


def get_risks(cluster):
    return " ".join(cluster.get_status()["risks"])


def test_status_says_that_a_rebuild_is_blocked_until_a_node_is_added(start_cluster):
    cluster = start_cluster(**FOUR_MACHINES)
    capacity_bytes = sum(node["capacity_bytes"] for node in cluster.get_status()["pool_nodes"]) // 2
    disk, payload = write_spread_data(cluster, capacity_bytes * 76 // 100)
    status = cluster.get_status()
    assert status["health"] == "ok"
    assert status["usable_bytes"] < status["used_bytes"] < status["storable_bytes"]
    assert CAPACITY_RISK in get_risks(cluster)

    # The forecast is wrong until the map has the sizes: see docs/known-issues.md.
    time.sleep(USAGE_REPORT_SECONDS)
    # Index pages have lowered the capacities. The three other nodes stop copying at 95% of them.
    status = cluster.get_status()
    expected_bytes = 2 * status["used_bytes"] - 0.95 * sum(
        node["capacity_bytes"] for node in status["pool_nodes"] if node["name"] != "pool-1")
    cluster.kill_nodes("pool-1")
    wait_until(lambda: "The rebuild is blocked" in get_risks(cluster), "the blocked rebuild")
    status = cluster.get_status()
    # Each shard reports its size only within a tolerance, so the figure is an estimate.
    assert status["blocked_rebuild_bytes"] == pytest.approx(expected_bytes, abs=capacity_bytes / 16)
    assert status["seconds_until_redundant"] is None
    assert "Redundancy returns" not in " ".join(status["risks"])
    assert min(list_values(cluster, "cluster_blocked_rebuild_bytes")) > 0

    cluster.run_command("add", "--dir", cluster.directory, "pool")
    cluster.wait_for_health()
    assert cluster.get_status()["blocked_rebuild_bytes"] == 0
    assert disk.read(len(payload), 100 * MIB) == payload


@pytest.mark.xfail(reason="the sizes in the map can be two failure timeouts old", strict=True,
                   raises=AssertionError)
def test_status_promises_no_redundancy_just_after_the_pool_has_filled(start_cluster):
    cluster = start_cluster(**FOUR_MACHINES, failure_timeout="60s")
    capacity_bytes = sum(node["capacity_bytes"] for node in cluster.get_status()["pool_nodes"]) // 2
    write_spread_data(cluster, capacity_bytes * 76 // 100)
    cluster.kill_nodes("pool-1")
    cluster.wait_for_state("pool-1", "down")
    assert "The rebuild is blocked" in get_risks(cluster)


def test_a_pool_at_its_usable_bytes_rebuilds_a_failed_machine(start_cluster):
    cluster = start_cluster(**FOUR_MACHINES)
    usable_bytes = cluster.get_status()["usable_bytes"]
    assert set(list_values(cluster, "cluster_usable_bytes")) == {usable_bytes}
    write_spread_data(cluster, usable_bytes)
    assert CAPACITY_RISK not in get_risks(cluster)
    cluster.kill_nodes("pool-1")
    cluster.wait_for_state("pool-1", "down")
    cluster.wait_for_health()


def enable_pool_preallocation(cluster):
    path = cluster.directory / "cluster.toml"
    path.write_text("preallocate_pool_files = true\n" + path.read_text())


@requires_mounts
def test_preallocated_pool_files_take_writes_on_full_file_systems(start_cluster):
    cluster = start_cluster(controllers=2, pool_nodes=2, pool_capacity="40M",
                            failure_timeout="200ms")
    old_data = create_filled_volume(cluster, "old", 4 * MIB)
    enable_pool_preallocation(cluster)
    with mount_data_directories(cluster, cluster.get_node_names("pool")) as directories:
        for directory in directories:
            assert measure_disk_usage(directory) >= 40 * MIB
            fill_file_system(directory)
        new_data = create_filled_volume(cluster, "new", 12 * MIB, "write-through")
        empty_caches(cluster)
        assert_contents(cluster, "old", old_data)
        assert_contents(cluster, "new", new_data)
        assert cluster.get_status()["health"] == "ok"


@requires_mounts
def test_only_a_new_pool_node_needs_the_space_for_its_files(start_cluster):
    cluster = start_cluster(controllers=2, pool_capacity="256M")
    data = create_filled_volume(cluster, "disk", MIB)
    enable_pool_preallocation(cluster)
    with mount_data_directories(cluster, ["pool-1"]) as [directory]:
        assert "the pool files stay sparse" in (cluster.directory / "logs/pool-1.log").read_text()
        cluster.kill_nodes("pool-1")
        for path in directory.iterdir():
            path.unlink()
        result = cluster.run_command("start", "--dir", cluster.directory, "pool-1",
                                     expected_status=1)
        assert "cannot preallocate the capacity" in result.stderr
        assert shutil.disk_usage(directory).free > 256 * MIB
        assert_contents(cluster, "disk", data)


@requires_mounts
def test_concurrent_preallocations_do_not_fill_a_file_system(start_cluster, scratch_directory):
    cluster = start_cluster(controllers=2, pool_nodes=2, pool_capacity="12G")
    cluster.stop()
    enable_pool_preallocation(cluster)
    names = cluster.get_node_names("pool")
    image_path, mount_point = scratch_directory / "image", scratch_directory / "mount"
    mount_point.mkdir()
    # The image stays sparse, because an allocation writes only metadata.
    run_tool("mkfs.ext4", "-q", "-m0", "-N1024", image_path, "20G")
    with contextlib.ExitStack() as stack:
        run_tool("mount", "-o", "loop", image_path, mount_point)
        stack.callback(run_tool, "umount", "--lazy", mount_point)
        for name in names:
            run_tool("mv", cluster.directory / name, mount_point)
            (cluster.directory / name).symlink_to(mount_point / name)
        log_path = scratch_directory / "log"
        log_file = stack.enter_context(log_path.open("a"))
        for name in names:
            process = subprocess.Popen([find_binary(), "run", "pool", "--cluster-file",
                                        cluster.directory / "cluster.toml", name], stderr=log_file)
            stack.callback(process.wait)
            stack.callback(process.kill)
        wait_until(lambda: log_path.read_text().count("listens at") == len(names), "both starts")
        assert "the pool files stay sparse" in log_path.read_text()
        assert shutil.disk_usage(mount_point).free > 200 * MIB
