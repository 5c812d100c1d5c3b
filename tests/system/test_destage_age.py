"""`status` reports dirty data that has exceeded the destage age."""

from harness.waiting import wait_until
from volume_data import MIB, assert_contents, create_filled_volume, overwrite_volume


def has_overdue_risk(cluster):
    return any("older than destage_age" in risk for risk in cluster.get_status()["risks"])


def test_status_reports_overdue_data_until_the_pool_has_it(start_cluster):
    cluster = start_cluster(pool_nodes=2, destage_age="2s")
    create_filled_volume(cluster, "disk", 4 * MIB)
    cluster.kill_nodes("pool-1")
    data = overwrite_volume(cluster, "disk")
    wait_until(lambda: has_overdue_risk(cluster), "the risk of overdue data")
    cluster.start_node("pool-1")
    wait_until(lambda: not has_overdue_risk(cluster), "the end of that risk")
    assert_contents(cluster, "disk", data)
