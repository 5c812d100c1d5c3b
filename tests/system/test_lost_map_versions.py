"""All nodes crash, and etcd is destroyed together with the controllers' machines."""

import contextlib
import shutil
import signal
import subprocess

import pytest

from harness import wait_until
from test_etcd import wait_for_saved_map
from volume_data import MIB, assert_contents, create_filled_volume, overwrite_volume

SLICE_COUNT = 32  # Few enough to move all at once.
OLD_POOL_NAMES, NEW_POOL_NAMES = ("pool-1", "pool-2"), ("pool-3", "pool-4")


def block_map_files(cluster, *names):
    """The nodes store no further map version. Returns the paths that prevent it."""
    paths = [cluster.directory / name / file_name for name in names
             for file_name in (".map.tmp", ".map-log.tmp")]
    for path in paths:
        wait_until(lambda: subprocess.run(["mkdir", path]).returncode == 0, f"{path} to be unused")
    return paths


def run_blocked_command(cluster, *arguments):
    """Gives the command the time that it would need if it did not wait for a stored map."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.run_command(*arguments, timeout_seconds=3)


def crash_and_reseed(cluster, blocking_paths=()):
    cluster.kill_nodes(*cluster.get_node_names())
    for path in blocking_paths:
        path.rmdir()
    for name in cluster.get_node_names("controller"):
        cluster.erase_storage(name)
        shutil.rmtree(cluster.directory / name)
    cluster.erase_storage("etcd-1")
    cluster.start_node("etcd-1")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        "--accept-data-loss")


def test_returned_command_survives_the_loss_of_etcd_and_of_every_controller(cluster):
    processes = [cluster.find_process(name) for name in cluster.get_node_names("pool")]
    for name in ("first", "second", "last"):  # A node's periodic save then lags behind.
        cluster.create_volume(name, MIB)
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    crash_and_reseed(cluster)
    cluster.start()
    assert cluster.get_volume_names() == ["first", "last", "second"]


def start_cluster_on_old_nodes(start_cluster):
    """Returns a cluster whose pool nodes store no further map version, and the paths that prevent
    that."""
    cluster = start_cluster(controllers=2, pool_nodes=4, slices=SLICE_COUNT)
    cluster.run_command("pool", "drain", *NEW_POOL_NAMES)
    create_filled_volume(cluster, "disk", policy="write-through")
    for name in cluster.get_node_names("pool"):
        wait_for_saved_map(cluster, name)
    return cluster, block_map_files(cluster, *OLD_POOL_NAMES, *NEW_POOL_NAMES)


def test_move_does_not_end_before_its_target_has_stored_the_map(start_cluster):
    cluster, paths = start_cluster_on_old_nodes(start_cluster)
    cluster.run_command("pool", "resume", *NEW_POOL_NAMES)
    run_blocked_command(cluster, "pool", "drain", *OLD_POOL_NAMES)
    data = overwrite_volume(cluster, "disk")
    crash_and_reseed(cluster, paths)
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_reseed_finds_the_writes_of_a_replica_that_its_map_lists_as_unfinished(start_cluster):
    cluster, paths = start_cluster_on_old_nodes(start_cluster)
    cluster.run_command("pool", "resume", "pool-3")
    cluster.run_command("pool", "drain", "pool-1", "--detach")
    wait_until(lambda: cluster.get_node_status("pool-3")["syncing_slices"] == SLICE_COUNT,
               "the start of all moves")
    wait_for_saved_map(cluster, "controller-1")
    old_map = (cluster.directory / "controller-1" / "map").read_bytes()
    for path in paths:
        path.rmdir()
    cluster.run_command("pool", "drain", "pool-1")
    cluster.run_command("pool", "resume", "pool-4")
    cluster.kill_nodes("pool-2")
    data = overwrite_volume(cluster, "disk")
    cluster.kill_nodes(*cluster.get_node_names("pool"))
    for name in cluster.get_node_names("pool"):
        (cluster.directory / name / "map-log").unlink(missing_ok=True)
        (cluster.directory / name / "map").write_bytes(old_map)
    crash_and_reseed(cluster)
    for name in (*OLD_POOL_NAMES, *cluster.get_node_names("controller")):
        cluster.start_node(name)
    wait_until(lambda: "pool nodes that are down: pool-3" in cluster.run_command(
        "status", expected_status=None).stdout, "the slices to wait for pool-3")
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_undone_deletion_keeps_the_blocks(cluster, is_snapshot):
    data = create_filled_volume(cluster, "disk", policy="write-through")
    if is_snapshot:
        cluster.run_command("snapshot", "create", "disk@old")
        overwrite_volume(cluster, "disk")
    for name in cluster.get_node_names("pool"):
        wait_for_saved_map(cluster, name)
    paths = block_map_files(cluster, *cluster.get_node_names("pool"))
    if is_snapshot:
        cluster.run_command("snapshot", "delete", "disk@old")
    else:
        cluster.run_command("volume", "delete", "disk", "--purge", "--detach", "--accept-data-loss")
    run_blocked_command(cluster, "pool", "scrub")  # It ends with a checkpoint.
    crash_and_reseed(cluster, paths)
    cluster.start()
    cluster.run_command("volume", "detach", "disk")
    assert_contents(cluster, "disk@old" if is_snapshot else "disk", data)
