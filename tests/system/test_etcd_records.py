"""The nodes' sequence records in an etcd whose map was restored."""

import shutil
from pathlib import Path

import pytest

from harness import wait_until
from test_etcd_membership import MEMBER_NAMES, replace_directory, wait_for_members
from test_rollback import (CONTROLLERS, OPTIONS, POOL_NODES, StorageSnapshot, create_volume_data,
                           overwrite_extents, start_nodes)
from volume_data import BLOCK_SIZE, assert_contents, assert_read_fails, open_disk


def cut_power(cluster):
    cluster.kill_nodes(*cluster.get_node_names("etcd"))
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.destroy_nodes(*CONTROLLERS)


def test_the_last_member_with_data_restores_the_evidence_of_old_disks(start_cluster,
                                                                      scratch_directory):
    cluster = start_cluster(etcd_members=3, failure_timeout="10s", **OPTIONS)
    data = create_volume_data(cluster, "write-through")
    snapshots = [StorageSnapshot(cluster, name, scratch_directory) for name in POOL_NODES]
    overwrite_extents(cluster, data, 0)
    cluster.run_command("cluster", "stop")
    cluster.create_volume("last", BLOCK_SIZE)  # Makes etcd-1 record the earlier commits.
    wait_for_members(cluster, "etcd-1")
    cut_power(cluster)
    for snapshot in snapshots:
        snapshot.restore_files()
    for name in MEMBER_NAMES[1:]:
        cluster.erase_storage(name)
        cluster.start_node(name, "--bootstrap")
    wait_for_members(cluster, *MEMBER_NAMES[1:])
    cluster.start_node("etcd-1")
    wait_for_members(cluster, "etcd-1")
    cluster.run_command("up", "--dir", cluster.directory, "--detach", expected_status=None)
    assert_read_fails(cluster, "disk")


@pytest.mark.parametrize("starts_before_reseed", [False, True])
def test_a_reseed_keeps_no_exact_record_of_an_earlier_stop(start_cluster, scratch_directory,
                                                           starts_before_reseed):
    cluster = start_cluster(failure_timeout="10s", **OPTIONS)
    data = create_volume_data(cluster, "write-through")
    cluster.run_command("cluster", "stop")
    snapshot = StorageSnapshot(cluster, "pool-1", scratch_directory)
    etcd_directory = Path(cluster.get_node("etcd-1").data_dir)
    with cluster.pause_node("etcd-1"):
        shutil.copytree(etcd_directory, scratch_directory / "backup")
    cluster.run_command("cluster", "resume")
    overwrite_extents(cluster, data, 0)
    cut_power(cluster)
    snapshot.restore_files()
    replace_directory(scratch_directory / "backup", etcd_directory)

    start_nodes(cluster, ["etcd-1", *CONTROLLERS])
    if starts_before_reseed:
        cluster.start_node("pool-1")
        log_path = Path(cluster.get_node("pool-1").log_path)
        wait_until(lambda: "behind version" in log_path.read_text(), "the refusal of etcd")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--accept-data-loss")
    start_nodes(cluster, ["agent"] if starts_before_reseed else ["pool-1", "agent"])
    disk = open_disk(cluster, "disk")
    cookie, _buffer = disk.submit_read(BLOCK_SIZE, 0)
    assert not disk.poll_request(cookie, 5), "the old disk serves alone"
    cluster.start_node("pool-2")
    assert_contents(cluster, "disk", data)
