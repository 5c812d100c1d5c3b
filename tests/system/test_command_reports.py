"""What commands report to scripts and operators. All tests are expected to fail."""

import pytest

from test_pool_failures import SMALL_POOL, corrupt_block, get_block
from volume_data import MIB, assert_read_fails, create_filled_volume, empty_caches

DAMAGE_RISK = "unrepairable blocks"


@pytest.fixture
def damaged_cluster(start_cluster):
    """A scrub has found that both replicas of the block at 1 MiB are damaged."""
    cluster = start_cluster(**SMALL_POOL)
    data = create_filled_volume(cluster, "disk", 4 * MIB, "write-through")
    empty_caches(cluster)
    cluster.wait_for_health()
    for pool_name in ("pool-1", "pool-2"):
        corrupt_block(cluster, pool_name, get_block(data, MIB))
    cluster.run_command("pool", "scrub", expected_status=1)
    assert DAMAGE_RISK in cluster.run_command("status").stdout
    return cluster


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="an unrepairable block is only a risk")
def test_health_is_not_ok_while_a_block_is_unreadable(damaged_cluster):
    # A failed read lowers the health for 10 s, so it comes second.
    health = damaged_cluster.get_status()["health"]
    assert_read_fails(damaged_cluster, "disk", MIB)
    if health == "ok":
        pytest.fail("the health is ok although a block is unreadable")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="the risk comes from a counter of the running process")
def test_status_reports_an_unreadable_block_after_a_restart(damaged_cluster):
    empty_caches(damaged_cluster)
    status_text = damaged_cluster.run_command("status").stdout
    assert_read_fails(damaged_cluster, "disk", MIB)
    if DAMAGE_RISK not in status_text:
        pytest.fail("the risk has disappeared although the block is still unreadable")
