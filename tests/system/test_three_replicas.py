"""Three pool replicas: two destroyed disks, an absent machine, and changes of the count."""

import json

import pytest

from fault_campaign.load import LoadOptions
from harness import wait_until
from test_fault_campaign import run_python
from test_pool_space import fill_pool
from verified_load import LOAD_FAILURE_TIMEOUT, run_verified_loads
from volume_data import MIB, assert_contents, create_filled_volume, empty_caches, open_disk

DURABLE_LOADS = [LoadOptions("vireo-durable", "library", 500)]
BENCH_ARGUMENTS = ["--threads=1", "--hosts=20"]


def count_replicas(cluster):
    status = cluster.get_status()
    return sum(node["replica_slices"] for node in status["pool_nodes"]) / status["slices"]["total"]


def list_replica_nodes(cluster):
    return cluster.locate_offset("disk", 0)["pool_nodes"]


@pytest.mark.parametrize("pool_nodes", [3, 6])
def test_two_disks_are_destroyed_under_load_with_flushes(start_cluster, pool_nodes):
    cluster = start_cluster(pool_nodes=pool_nodes, pool_replicas=3,
                            failure_timeout=LOAD_FAILURE_TIMEOUT)
    assert (cluster.get_status()["pool_replicas"], count_replicas(cluster)) == (3, 3)
    data = create_filled_volume(cluster, "disk")
    disk = open_disk(cluster, "disk")
    disk.handle.flush()
    with run_verified_loads(cluster, DURABLE_LOADS, BENCH_ARGUMENTS):
        for _ in range(2):
            names = list_replica_nodes(cluster)[:2]
            cluster.destroy_nodes(*names)
            if pool_nodes > 3:
                disk.write(data[:MIB])
                disk.handle.flush()
            for name in names:
                cluster.start_node(name)
            cluster.wait_for_health()
    empty_caches(cluster)
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("has_dirty_volume", [False, True])
def test_one_machine_does_not_start_after_a_power_failure(start_cluster, has_dirty_volume):
    cluster = start_cluster(pool_nodes=4, pool_replicas=3)
    data = create_filled_volume(cluster, "disk", policy="write-through")
    if has_dirty_volume:
        create_filled_volume(cluster, "dirty")
    cluster.kill_nodes(*cluster.get_node_names())
    for name in cluster.get_node_names("controller"):
        cluster.erase_storage(name)
    for name in cluster.get_node_names():
        if name not in ("pool-1", "controller-1"):
            cluster.start_node(name)
    cluster.wait_for_state("pool-1", "down")
    wait_until(lambda: cluster.get_status()["slices"]["pool_offline"] == 0, "the pool's merges")
    if not has_dirty_volume:
        cluster.wait_for_health()
    assert_contents(cluster, "disk", data)
    disk = open_disk(cluster, "disk")
    disk.write(data[::-1])
    disk.handle.flush()
    if has_dirty_volume:
        status = cluster.get_status()
        assert status["health"] == "offline"
        assert "serve only the volumes that had no writes in the caches" in str(status["risks"])
        cluster.run_command("controller", "remove", "controller-1", "--accept-data-loss")
        cluster.run_command("recover", "dirty", "--accept-data-loss")
        cluster.wait_for_health()
    assert_contents(cluster, "disk", data[::-1])


def test_the_replica_count_changes_under_load(start_cluster):
    cluster = start_cluster(pool_nodes=4, failure_timeout=LOAD_FAILURE_TIMEOUT)
    data = create_filled_volume(cluster, "disk")
    with run_verified_loads(cluster, DURABLE_LOADS, BENCH_ARGUMENTS):
        for count in (3, 2, 3):
            cluster.run_command("pool", "set", "--replicas", count)
            cluster.wait_for_health()
            wait_until(lambda count=count: count_replicas(cluster) == count, f"{count} replicas")
    empty_caches(cluster)
    cluster.destroy_nodes("pool-1", "pool-2")
    assert_contents(cluster, "disk", data)


def test_three_replicas_need_the_space_and_three_failure_domains(start_cluster):
    cluster = start_cluster(controllers=2, pool_capacity="64M")
    cluster.run_command("pool", "set", "--replicas", 4, expected_status=2)
    cluster.run_command("pool", "set", "--replicas", 3)
    result = cluster.run_command("pool", "drain", "pool-1", expected_status=1)
    assert "three copies need 3" in result.stderr
    cluster.run_command("pool", "set", "--replicas", 2)
    fill_pool(cluster)
    result = cluster.run_command("pool", "set", "--replicas", 3, expected_status=1)
    assert "add a pool node first" in result.stderr
    cluster.kill_nodes("pool-1")
    cluster.wait_for_state("pool-1", "down")
    result = cluster.run_command("pool", "set", "--replicas", 3, expected_status=1)
    assert "need 3 failure domains" in result.stderr
    assert cluster.get_status()["pool_replicas"] == 2


def test_two_of_three_failure_domains_report_their_capacity(start_cluster):
    cluster = start_cluster(controllers=2, pool_replicas=3)
    storable_bytes = cluster.get_status()["storable_bytes"]
    cluster.kill_nodes("pool-1")
    cluster.wait_for_state("pool-1", "down")
    assert cluster.get_status()["storable_bytes"] == pytest.approx(storable_bytes, rel=0.05)


def test_a_filled_cluster_passes_the_replica_check(tmp_path):
    result = run_python("-m", "replica_check", f"--dir={tmp_path / 'check'}", "--seed=1",
                        "--percents=85", "--pool-capacity=128M", "--slices=128", "--rate=300")
    [report] = json.loads(result.stdout)["clusters"]
    assert (report["failures"], result.returncode) == ([], 0)
    assert len(report["faults"]) == 4 and report["load"]["operations"] > 0
    assert report["used_bytes"] >= report["usable_bytes"] * 85 // 100
