"""SIGTERM to every node, in orders that allow no `cluster stop`, and then a loss of all caches."""

import pytest

from volume_data import LONG_DESTAGE_AGE, assert_contents, create_filled_volume


def create_dirty_volume(cluster):
    """Returns the contents of the new volume "disk". Some are only in the caches."""
    data = create_filled_volume(cluster, "disk")
    assert any(node["dirty_bytes"] for node in cluster.get_status()["controllers"])
    return data


def assert_clean_start_without_caches(cluster, data):
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    cluster.wait_for_health()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("order", ["etcd+pool+controller", "etcd,pool,controller",
                                   "pool,controller,etcd"])
def test_sigterm_in_any_order_allows_a_power_off(start_cluster, order):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_dirty_volume(cluster)
    for roles in order.split(","):
        cluster.terminate_nodes(*(name for role in roles.split("+")
                                  for name in cluster.get_node_names(role)))
    assert_clean_start_without_caches(cluster, data)


def test_sigterm_with_one_pool_node_left_allows_a_power_off(start_cluster):
    cluster = start_cluster(pool_nodes=2, destage_age=LONG_DESTAGE_AGE)
    data = create_dirty_volume(cluster)
    cluster.kill_nodes("pool-1")
    cluster.wait_for_state("pool-1", "down")
    cluster.terminate_nodes("pool-2", *cluster.get_node_names("controller"))
    assert_clean_start_without_caches(cluster, data)
