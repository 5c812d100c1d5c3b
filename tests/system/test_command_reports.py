"""What `status` reports about a block that is damaged on both disks."""

import pytest

from test_pool_failures import SMALL_POOL, corrupt_block, get_block
from volume_data import (BLOCK_SIZE, MIB, assert_read_fails, create_filled_volume, empty_caches,
                         open_disk)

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


def assert_damage_reported(cluster):
    # A failed read lowers the health for 10 s, so it comes second.
    status = cluster.get_status()
    assert status["health"] == "degraded"
    assert any(DAMAGE_RISK in risk for risk in status["risks"])
    assert_read_fails(cluster, "disk", MIB)


def test_health_is_not_ok_while_a_block_is_unreadable(damaged_cluster):
    assert_damage_reported(damaged_cluster)


def test_status_reports_an_unreadable_block_after_a_restart(damaged_cluster):
    for _ in range(2):
        empty_caches(damaged_cluster)
    assert_damage_reported(damaged_cluster)


def test_status_reports_an_unreadable_block_after_its_replicas_have_moved(damaged_cluster):
    directory = damaged_cluster.directory
    damaged_cluster.run_command("add", "--dir", directory, "pool", "--count", 2)
    damaged_cluster.run_command("remove", "--dir", directory, "pool-1", "pool-2")
    assert_damage_reported(damaged_cluster)


@pytest.mark.parametrize("remedy", ["write", "trim", "delete"])
def test_health_returns_once_the_unreadable_block_is_gone(damaged_cluster, remedy):
    empty_caches(damaged_cluster)
    if remedy == "write":
        open_disk(damaged_cluster, "disk").write(b"1" * BLOCK_SIZE, MIB)
    elif remedy == "trim":
        open_disk(damaged_cluster, "disk").trim(BLOCK_SIZE, MIB)
    else:
        damaged_cluster.run_command("volume", "delete", "disk", "--accept-data-loss", "--purge")
    damaged_cluster.wait_for_health()
    empty_caches(damaged_cluster)
    damaged_cluster.wait_for_health()
