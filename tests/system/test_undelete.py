"""A deleted volume can be restored, until it is purged by a command or for space."""

import errno
import os
from pathlib import Path

import nbd
import pytest

from harness import wait_until
from node_metrics import list_values
from test_pool_space import SMALL_POOL, fill_pool
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         empty_caches, get_pool_used_bytes, open_disk, overwrite_volume)

MAX_CLONED_SNAPSHOT_COUNT = 48


def delete_volume(cluster, name, *options):
    cluster.run_command("volume", "delete", name, "--accept-data-loss", "--detach", *options)


def list_deleted_names(cluster):
    return [volume["name"] for volume in cluster.run_query("volume", "list", "--deleted")]


def test_dirty_data_and_snapshots_return_after_a_controller_crash(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    snapshot_data = create_filled_volume(cluster, "disk")
    cluster.run_command("snapshot", "create", "disk@first")
    data = overwrite_volume(cluster, "disk")
    cluster.create_host("web", "disk")
    delete_volume(cluster, "disk", "--with-snapshots")
    assert cluster.get_volume_names() == cluster.run_query("snapshot", "list") == []
    assert cluster.get_error("volume", "show", "disk")["code"] == "not_found"
    for name in ("disk", "disk@first"):
        with pytest.raises(nbd.Error):
            open_disk(cluster, name)
    [entry] = cluster.run_query("volume", "list", "--deleted")
    assert (entry["name"], entry["snapshot_count"]) == ("disk", 1)
    assert entry["deletion_time"] < entry["expiry_time"]

    cluster.destroy_nodes("controller-1")
    cluster.wait_for_state("controller-1", "down")
    cluster.wait_for_health()
    cluster.run_command("volume", "undelete", "disk")
    assert_contents(cluster, "disk", data)
    assert_contents(cluster, "disk@first", snapshot_data)
    assert cluster.run_query("volume", "show", "disk")["read_write_hosts"] == []
    assert list_deleted_names(cluster) == []


def test_old_clients_reach_neither_the_undeleted_volume_nor_its_successor(cluster):
    data = create_filled_volume(cluster, "disk", MIB)
    pinned_name = cluster.run_command("volume", "attach", "disk").stdout.strip()
    disk = open_disk(cluster, pinned_name)
    delete_volume(cluster, "disk")

    def assert_refused():
        with pytest.raises(nbd.Error) as raised:
            wait_until(lambda: not disk.read(BLOCK_SIZE), "a failed read")
        assert raised.value.errnum == errno.EIO
        with pytest.raises(nbd.Error):
            open_disk(cluster, pinned_name)

    assert_refused()
    new_data = create_filled_volume(cluster, "disk", MIB)
    assert_refused()
    assert cluster.get_error("volume", "undelete", "disk")["code"] == "already_exists"
    cluster.run_command("volume", "undelete", "disk", "--name", "old")
    assert_refused()
    assert_contents(cluster, "old", data)
    assert_contents(cluster, "disk", new_data)


def test_volumes_of_one_name_are_told_apart_and_purged(cluster):
    contents = []
    for _ in range(3):
        contents.append(create_filled_volume(cluster, "disk", 2 * MIB))
        delete_volume(cluster, "disk")
    empty_caches(cluster)
    wait_until(lambda: cluster.get_status()["deleted_bytes"] == 6 * MIB, "the deleted bytes")
    status = cluster.get_status()
    assert (status["volume_count"], status["deleted_volume_count"]) == (0, 3)
    # A replica that moves after the restart counts twice until its move has ended.
    wait_until(lambda: "6 MiB of the pool is held by 3 deleted volumes" in cluster.run_command(
        "status").stdout, "the line of the deleted volumes")
    first_id = cluster.run_query("volume", "list", "--deleted")[0]["id"]
    assert "--id" in cluster.run_command("volume", "undelete", "disk", "--name", "last").stderr
    assert_contents(cluster, "last", contents[-1])
    cluster.run_command("volume", "undelete", "disk", "--id", first_id, "--name", "first")
    assert_contents(cluster, "first", contents[0])

    for arguments, code in [(("undelete", "disk", "--id", first_id), "not_found"),
                            (("undelete", "disk", "--name", "a/b"), "invalid_argument"),
                            (("undelete", "missing"), "not_found"),
                            (("purge", "disk", "first"), "not_found")]:
        assert cluster.get_error("volume", *arguments)["code"] == code
    assert list_deleted_names(cluster) == ["disk"]
    cluster.run_command("volume", "purge", "disk")
    for name in ("first", "last"):
        delete_volume(cluster, name, "--purge")
    assert list_deleted_names(cluster) == []
    wait_until(lambda: get_pool_used_bytes(cluster) == 0, "the space to return")


def test_writes_purge_the_oldest_deleted_volume_instead_of_failing(start_cluster):
    cluster = start_cluster(cache_size="32M", **SMALL_POOL)
    filler, filler_data = fill_pool(cluster)
    filler.trim(len(filler_data) // 2)
    filler.handle.shutdown()
    cluster.create_volume("empty", MIB)
    delete_volume(cluster, "empty")
    delete_volume(cluster, "filler")
    kept_data = create_filled_volume(cluster, "kept", 2 * MIB)
    delete_volume(cluster, "kept")
    assert list_deleted_names(cluster) == ["empty", "filler", "kept"]

    data = os.urandom(len(filler_data) * 3 // 4 // MIB * MIB)
    cluster.create_volume("new", len(data))
    disk = open_disk(cluster, "new")
    disk.write(data[:4 * MIB])
    cluster.destroy_nodes("controller-1")
    disk.write(data[4 * MIB:], 4 * MIB)
    disk.handle.flush()
    assert list_deleted_names(cluster) == ["empty", "kept"]
    [entry] = [entry for entry in cluster.run_query("audit", "list") if "purge" in entry["request"]]
    assert '"filler"' in entry["request"] and "lacks space" in entry["request"]
    cluster.run_command("volume", "undelete", "kept")
    assert_contents(cluster, "kept", kept_data)
    assert_contents(cluster, "new", data)


def test_a_deleted_volume_has_no_load_under_its_name(cluster):
    """Its series would duplicate those of a new volume with that name."""
    cluster.create_volume("disk", MIB)
    disk = open_disk(cluster, "disk")

    def list_rates():
        return list_values(cluster, "volume_operations_per_second", 'volume="disk"', "controller")

    wait_until(lambda: all(disk.read(BLOCK_SIZE) for _ in range(1000)) and list_rates(), "a rate")
    disk.handle.shutdown()
    delete_volume(cluster, "disk")
    assert cluster.get_status()["deleted_volume_count"] == 1
    assert list_rates() == [] and cluster.run_query("top")["volumes"] == []


def test_the_limit_of_cloned_snapshots_names_a_deleted_clone(cluster):
    cluster.create_volume("disk", MIB)
    cluster.run_command("snapshot", "create", "disk@last")
    for index in range(MAX_CLONED_SNAPSHOT_COUNT):
        cluster.run_command("snapshot", "create", f"disk@s{index}")
        cluster.run_command("volume", "clone", f"disk@s{index}", f"clone-{index}")
    delete_volume(cluster, "clone-7")
    message = cluster.get_error("volume", "clone", "disk@last", "new")["message"]
    assert "volume purge" in message and "clone-7" in message
    cluster.run_command("volume", "purge", "clone-7")
    cluster.run_command("volume", "clone", "disk@last", "new")


def test_a_shard_that_can_purge_does_not_count_as_full(start_cluster):
    """That count refuses snapshots. No write fails while only one replica has purged, either."""
    cluster = start_cluster(controllers=2, cache_size="32M", **SMALL_POOL)
    create_filled_volume(cluster, "old", 48 * MIB, "write-through")
    delete_volume(cluster, "old")
    cluster.create_volume("new", 64 * MIB, "write-through")
    disk = open_disk(cluster, "new")
    log_path = Path(cluster.get_node("pool-1").log_path)
    with cluster.pause_node("etcd-1"):  # Delays the purge.
        cookies = [disk.submit_write(os.urandom(MIB), index * MIB) for index in range(64)]
        wait_until(lambda: not disk.poll_request(cookies[-1], 0.1)
                   and "is full" in log_path.read_text(), "a full shard")
        assert list_values(cluster, "pool_full_shards", role="pool") == [0, 0]
    for cookie in cookies:
        disk.wait_for_request(cookie)
    assert list_deleted_names(cluster) == []
