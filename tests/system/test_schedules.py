"""Snapshot schedules through the commands."""

import datetime
import errno
import os

import nbd

from harness import wait_until
from node_metrics import list_values
from test_pool_space import SMALL_POOL
from volume_data import MIB, assert_contents, create_filled_volume, open_disk, overwrite_volume


def list_snapshot_names(cluster, volume_name):
    return [row["name"] for row in cluster.run_query("snapshot", "list", volume_name)
            if row["state"] != "creating"]


def get_schedule(cluster, name):
    [row] = [row for row in cluster.run_query("schedule", "list") if row["name"] == name]
    return row


def count_schedules(cluster, state):
    return max(list_values(cluster, "cluster_schedules", f'state="{state}"', "controller"))


def wait_for_run(cluster, name):
    """Waits for a run that begins after the call."""
    for _ in range(2):
        run_time = get_schedule(cluster, name)["last_run_time"]
        wait_until(lambda: get_schedule(cluster, name)["last_run_time"] != run_time, "a run")


def test_a_crash_of_the_planner_repeats_and_skips_no_run(cluster):
    cluster.run_command("volume", "create", "data", "log", "other", "--size", MIB)
    cluster.run_command("schedule", "create", "db", "data", "log", "--every", "3s", "--keep", 99)
    cluster.run_command("schedule", "create", "rest", "other", "--every", "3s", "--keep", 99)
    wait_until(lambda: len(list_snapshot_names(cluster, "other")) >= 2, "two runs")
    cluster.kill_nodes("controller-1")
    wait_until(lambda: len(list_snapshot_names(cluster, "other")) >= 4, "two more runs")
    rows = [row for row in cluster.run_query("snapshot", "list") if row["state"] != "creating"]
    runs = {name: [row for row in rows if row["volume"] == name]
            for name in ("data", "log", "other")}
    intervals = [int(datetime.datetime.fromisoformat(row["creation_time"]).timestamp()) // 3
                 for row in runs["data"]]
    assert intervals == list(range(intervals[0], intervals[0] + len(intervals)))
    assert {row["schedule"] for row in runs["log"]} == {"db"}
    assert len({rows[-1]["cut_version"] for rows in runs.values()}) == 1


def test_retention_spares_snapshots_in_use_and_frees_the_others(start_cluster):
    cluster = start_cluster(destage_age="200ms")
    data = create_filled_volume(cluster, "disk", 4 * MIB)
    cluster.create_volume("second", MIB)
    cluster.run_command("snapshot", "create", "disk@manual")
    cluster.run_command("schedule", "create", "often", "disk", "second", "--every", "1s",
                        "--keep", 99)
    wait_until(lambda: len(list_snapshot_names(cluster, "disk")) >= 3, "two runs")
    manual_name, held_name, attached_name = list_snapshot_names(cluster, "disk")[:3]
    cluster.run_command("snapshot", "hold", held_name)
    attached_disk = open_disk(cluster, attached_name)
    open_disk(cluster, "disk").write(os.urandom(4 * MIB))
    cluster.run_command("schedule", "set", "often", "--keep", 2)
    wait_for_run(cluster, "often")
    wait_for_run(cluster, "often")
    wait_until(lambda: len(list_snapshot_names(cluster, "second")) == 2
               and len(list_snapshot_names(cluster, "disk")) == 5, "the expirations")
    assert list_snapshot_names(cluster, "disk")[:3] == [manual_name, held_name, attached_name]
    assert_contents(cluster, held_name, data)

    cluster.run_command("schedule", "set", "often", "--remove", "second")
    attached_disk.handle.shutdown()
    cluster.run_command("snapshot", "delete", manual_name)
    cluster.run_command("snapshot", "release", held_name)
    wait_until(lambda: len(list_snapshot_names(cluster, "disk")) == 2, "the last expirations")
    wait_until(lambda: cluster.get_status()["snapshot_bytes"] == 0, "the sweep")
    assert get_schedule(cluster, "often")["volumes"] == ["disk"]
    cluster.run_command("schedule", "delete", "often")
    assert cluster.run_query("schedule", "list") == []
    rows = cluster.run_query("snapshot", "list")
    assert {(row["volume"], row["schedule"]) for row in rows} == {("disk", None), ("second", None)}


def test_a_full_pool_delays_runs_until_the_oldest_snapshots_may_be_deleted(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="32M", **SMALL_POOL)
    cluster.create_volume("disk", 32 * MIB, "write-through")
    cluster.run_command("schedule", "create", "often", "disk", "--every", "1s", "--keep", 200)
    disk = open_disk(cluster, "disk")

    def is_behind():
        try:
            for offset in range(0, disk.size, MIB):
                disk.write(os.urandom(MIB), offset)
        except nbd.Error as error:
            assert error.errnum == errno.ENOSPC
        return get_schedule(cluster, "often")["is_behind"]

    wait_until(is_behind, "the schedule to fall behind")
    assert any("Schedules are behind: often" in risk for risk in cluster.get_status()["risks"])
    assert count_schedules(cluster, "behind") == 1
    names = list_snapshot_names(cluster, "disk")
    cluster.run_command("schedule", "set", "often", "--when-full", "delete-oldest")
    wait_until(lambda: not get_schedule(cluster, "often")["is_behind"], "another run")
    remaining_names = list_snapshot_names(cluster, "disk")
    assert names[0] not in remaining_names and names[-1] in remaining_names
    assert count_schedules(cluster, "behind") == 0


def test_refused_requests_change_no_schedule(cluster):
    cluster.run_command("volume", "create", "a", "b", "--size", MIB)
    cluster.run_command("schedule", "create", "daily", "a", "--every", "24h", "--keep", 200)
    wait_until(lambda: get_schedule(cluster, "daily")["last_run_time"], "the first run")
    options = ["--every", "1h", "--keep", 55]
    for arguments, code in (
            (["create", "daily", "b", *options], "already_exists"),
            (["create", "new", "b", "missing", *options], "not_found"),
            (["create", "x" * 47, "b", *options], "invalid_argument"),
            (["create", "x@y", "b", *options], "invalid_argument"),
            (["create", "new", "a", *options], "no_space"),
            (["set", "missing", *options], "not_found"),
            (["set", "daily", *options, "--remove", "b"], "not_found"),
            (["delete", "missing"], "not_found")):
        assert cluster.get_error("schedule", *arguments)["code"] == code, arguments
    for option in ("--every=0s", "--every=1500ms", "--every=9999h", "--keep=0", "--keep=256",
                   "--when-full=other"):
        cluster.get_error("schedule", "set", "daily", option, expected_status=2)
    [row] = cluster.run_query("schedule", "list")
    assert (row["interval_seconds"], row["keep_count"], row["volumes"]) == (86400, 200, ["a"])


def test_deleted_volumes_cost_a_schedule_no_snapshot(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="32M", **SMALL_POOL)
    create_filled_volume(cluster, "disk", MIB, "write-through")
    cluster.run_command("schedule", "create", "often", "disk", "--every", "1s", "--keep", 200,
                        "--when-full", "delete-oldest")
    wait_for_run(cluster, "often")
    overwrite_volume(cluster, "disk")
    create_filled_volume(cluster, "old", 48 * MIB, "write-through")
    cluster.run_command("volume", "delete", "old", "--accept-data-loss", "--detach")
    names = list_snapshot_names(cluster, "disk")
    capacity = cluster.get_status()["pool_nodes"][0]["capacity_bytes"]
    create_filled_volume(cluster, "new", (capacity * 97 // 100 // MIB - 50) * MIB, "write-through")
    # The planner checks the pool's space twice during these runs.
    for _ in range(6):
        wait_for_run(cluster, "often")
    assert list_snapshot_names(cluster, "disk")[:len(names)] == names
    node = cluster.get_status()["pool_nodes"][0]
    assert node["used_bytes"] > 0.95 * node["capacity_bytes"]
