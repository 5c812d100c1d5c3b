"""The space check of `pool drain`."""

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
