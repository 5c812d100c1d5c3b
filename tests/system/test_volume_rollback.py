"""Rollbacks of volumes to their snapshots."""

import concurrent.futures
import errno
import os

import nbd
import pytest

from harness import wait_until
from library_host import Host, expect_error
from test_pool_space import SMALL_POOL, fill_pool
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, LONG_FAILURE_TIMEOUT, MIB, assert_contents,
                         create_filled_volume, detach_after_last_request, empty_caches, open_disk,
                         overwrite_volume)


def is_closed(cluster, volume_name):
    return cluster.run_query("volume", "show", volume_name)["is_rolling_back"]


def get_snapshot_names(cluster):
    return [row["name"] for row in cluster.run_query("snapshot", "list")]


def test_a_group_is_restored_through_a_controller_crash(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = bytearray(create_filled_volume(cluster, "data", 96 * MIB + 512))
    data[MIB:3 * MIB] = bytes(2 * MIB)
    open_disk(cluster, "data").trim(2 * MIB, MIB)
    log_data = create_filled_volume(cluster, "log", 4 * MIB)
    cluster.run_command("snapshot", "create", "data@good", "log@good")
    cluster.run_command("volume", "resize", "data", "--size", 100 * MIB)
    bad_data = overwrite_volume(cluster, "data")
    cluster.run_command("snapshot", "create", "data@bad")
    open_disk(cluster, "log").trim(MIB + 512, 512)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(cluster.run_command, "volume", "rollback", "data@good",
                                   "log@good", "--accept-data-loss")
        wait_until(lambda: rollback.done() or is_closed(cluster, "data"), "the rollback")
        cluster.kill_nodes("controller-1")
        rollback.result()
    data += bytes(100 * MIB - len(data))
    assert_contents(cluster, "data", data)
    assert_contents(cluster, "log", log_data)
    assert get_snapshot_names(cluster) == ["data@good", "data@bad", "log@good"]
    cluster.run_command("volume", "rollback", "data@bad", "--accept-data-loss")
    empty_caches(cluster)
    assert_contents(cluster, "data", bad_data)


def test_guards_count_all_clients_and_their_handles_fail(library, cluster):
    data = create_filled_volume(cluster, "disk", MIB)
    cluster.create_volume("other", MIB)
    cluster.run_command("snapshot", "create", "disk@good", "other@good")
    new_data = overwrite_volume(cluster, "disk")
    command = ["volume", "rollback", "other@good", "disk@good"]
    assert cluster.get_error(*command)["options"] == ["--accept-data-loss"]
    for name, code in (("disk", "invalid_argument"), ("disk@good", "invalid_argument"),
                       ("disk@missing", "not_found")):
        assert cluster.get_error(*command, name, "--accept-data-loss")["code"] == code
    host = Host(library, cluster.config_path)
    wait_until(lambda: cluster.run_query("volume", "show", "disk")["attached_hosts"], "the report")
    assert cluster.get_error(*command)["options"] == ["--detach", "--accept-data-loss"]
    assert host.read(0, MIB) == new_data

    disk = open_disk(cluster, "disk")
    snapshot_disk = open_disk(cluster, "disk@good")
    result = cluster.run_command(*command, "--accept-data-loss", "--detach")
    assert "symblock volume detach disk" in result.stderr
    with expect_error(errno.EIO, ""):
        host.write(0, os.urandom(BLOCK_SIZE))
    host.close()
    for request in (lambda: disk.write(os.urandom(BLOCK_SIZE)), lambda: disk.read(BLOCK_SIZE)):
        with pytest.raises(nbd.Error) as raised:
            request()
        assert raised.value.errnum == errno.EIO
    assert snapshot_disk.read(MIB) == data
    cluster.kill_nodes("agent")
    cluster.start_node("agent")
    with pytest.raises(nbd.Error, match="server policy"):
        open_disk(cluster, "disk")
    detach_after_last_request(cluster, "disk")
    assert_contents(cluster, "disk", data)


def test_a_killed_rollback_keeps_the_group_closed(library, start_cluster):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)
    data = create_filled_volume(cluster, "disk", 4 * MIB)
    cluster.create_volume("log", MIB)
    cluster.run_command("snapshot", "create", "disk@good", "log@good", "--durable")
    overwrite_volume(cluster, "disk")
    command = ["volume", "rollback", "disk@good", "log@good", "--accept-data-loss", "--detach"]
    # Without this pool node, the snapshot of the discarded data cannot become durable.
    with cluster.pause_node("pool-1"), cluster.start_command(*command) as process:
        wait_until(lambda: is_closed(cluster, "disk"), "the rollback")
        process.kill()
    for name in ("disk", "log"):
        with pytest.raises(nbd.Error, match="server policy"):
            open_disk(cluster, name)
    with expect_error(errno.EBUSY, "closed for a rollback"):
        Host(library, cluster.config_path)
    status = cluster.get_status()
    assert status["health"] == "degraded"
    assert any("closed for a rollback: disk, log" in risk for risk in status["risks"])
    assert cluster.get_error("snapshot", "create", "disk@mixed")["code"] == "in_use"
    assert cluster.get_error("snapshot", "delete", "disk@good", "--detach")["code"] == "in_use"
    assert cluster.get_error("volume", "reopen", "disk")["options"] == ["--accept-data-loss"]
    assert_contents(cluster, "disk@good", data)
    empty_caches(cluster)
    assert is_closed(cluster, "disk")
    cluster.run_command(*command)
    assert_contents(cluster, "disk", data)
    assert get_snapshot_names(cluster) == ["disk@good", "log@good"]


def test_a_rollback_that_fills_the_pool_is_repeated_or_given_up(start_cluster):
    cluster = start_cluster(controllers=2, cache_size="32M", **SMALL_POOL)
    volume_data = {name: create_filled_volume(cluster, name, 16 * MIB) for name in ("a", "b")}
    cluster.run_command("snapshot", "create", "a@good", "b@good", "--durable")
    for name in volume_data:
        open_disk(cluster, name).trim(16 * MIB)
    fill_pool(cluster)[0].handle.shutdown()
    error = cluster.get_error("volume", "rollback", "a@good", "b@good", "--accept-data-loss")
    assert error["code"] == "no_space" and "stay closed" in error["message"]
    cluster.run_command("volume", "reopen", "b", "--accept-data-loss")
    assert is_closed(cluster, "a") and len(open_disk(cluster, "b").read(MIB)) == MIB
    open_disk(cluster, "filler").trim(256 * MIB)
    wait_until(lambda: cluster.run_command("volume", "rollback", "a@good", "--accept-data-loss",
                                           expected_status=None).returncode == 0, "free space")
    assert_contents(cluster, "a", volume_data["a"])


def test_a_rollback_replaces_a_loss_of_caches(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.run_command("snapshot", "create", "disk@good", "--durable")
    disk = open_disk(cluster, "disk")
    disk.write(os.urandom(8 * MIB))
    disk.handle.flush()
    disk.write(os.urandom(8 * MIB), 4 * MIB)
    disk.handle.shutdown()
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    for name in cluster.get_node_names("controller"):
        cluster.start_node(name)
    wait_until(lambda: cluster.run_query("volume", "show", "disk")["has_lost_data"]
               and cluster.get_status()["slices"]["without_home"] == 0, "the loss")
    cluster.run_command("volume", "rollback", "disk@good", "--accept-data-loss")
    assert_contents(cluster, "disk", data)
    cluster.wait_for_health()
