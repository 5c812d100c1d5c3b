"""The space check of `pool drain`."""

import time

from harness import wait_until
from volume_data import MIB, create_filled_volume

SMALL_POOL = {"pool_capacity": "128M", "cache_size": "128M", "destage_age": "10min"}


def get_capacity_mib(cluster):
    """Returns the capacity of one of the three pool nodes, which is what a drain leaves."""
    return cluster.get_node_status("pool-1")["capacity_bytes"] // MIB


def assert_drain_refused(cluster):
    result = cluster.run_command("pool", "drain", "--detach", "pool-1", expected_status=1)
    assert "would remain without pool-1" in result.stderr


def test_drain_of_a_stopped_node_is_checked(start_cluster):
    cluster = start_cluster(**SMALL_POOL)
    create_filled_volume(cluster, "disk", get_capacity_mib(cluster) * 11 // 10 * MIB,
                         "write-through")
    cluster.terminate_nodes("pool-1")
    assert_drain_refused(cluster)


def test_drain_counts_dirty_data(start_cluster):
    cluster = start_cluster(**SMALL_POOL)
    capacity_mib = get_capacity_mib(cluster)
    create_filled_volume(cluster, "stored", capacity_mib * 8 // 10 * MIB, "write-through")
    create_filled_volume(cluster, "cached", capacity_mib * 2 // 10 * MIB)

    def is_all_data_reported():
        status = cluster.get_status()
        stored_bytes = sum(node["used_bytes"] for node in status["pool_nodes"]) // 2
        return stored_bytes + status["dirty_bytes"] > capacity_mib * MIB * 95 // 100

    wait_until(is_all_data_reported, "current metrics")
    assert_drain_refused(cluster)


def test_drain_beside_a_paused_node_names_that_node(start_cluster):
    cluster = start_cluster(failure_timeout="20s", **SMALL_POOL)
    with cluster.pause_node("pool-2"):
        result = cluster.run_command("pool", "drain", "--detach", "pool-1", expected_status=1)
    assert "pool-2 is unresponsive" in result.stderr


def test_concurrent_drains_are_checked_together(start_cluster):
    cluster = start_cluster(pool_nodes=4, **SMALL_POOL)
    create_filled_volume(cluster, "disk", get_capacity_mib(cluster) * 11 // 10 * MIB,
                         "write-through")
    with cluster.pause_node(cluster.get_node_names("etcd")[0]):
        commands = [cluster.start_command("pool", "drain", "--detach", name)
                    for name in ("pool-1", "pool-2")]
        time.sleep(1)
    statuses = [command.wait() for command in commands]
    assert 1 in statuses
    drain_reasons = [node["drain_reason"] for node in cluster.get_status()["pool_nodes"]]
    assert drain_reasons.count("administrator") == statuses.count(0)
