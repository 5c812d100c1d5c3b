"""Drains, planned restarts, and adding and removing nodes."""

import contextlib
import dataclasses
import os
import signal
import threading
import time
from pathlib import Path

import pytest

from fault_campaign.load import LoadOptions
from harness import wait_until
from harness.cluster import has_exited
from verified_load import LOAD_FAILURE_TIMEOUT, run_verified_loads
from volume_data import (LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         empty_caches, get_pool_used_bytes, overwrite_volume)


def run_vireo(cluster):
    return run_verified_loads(
        cluster, [LoadOptions("vireo", "library", 500), LoadOptions("vireo", "agent", 200)],
        ["--threads=1", "--hosts=20"])


@contextlib.contextmanager
def assert_always_mirrored(cluster):
    """Polls the status, and requires that every slice always has a home and a mirror."""
    statuses = []
    is_finished = threading.Event()

    def poll_status():
        while not is_finished.wait(0.05):
            statuses.append(cluster.get_status())

    thread = threading.Thread(target=poll_status)
    thread.start()
    try:
        yield
        assert thread.is_alive()
    finally:
        is_finished.set()
        thread.join()
    assert max(status["dirty_bytes"] for status in statuses) > 0
    assert {(status["single_copy_bytes"], status["slices"]["unmirrored"],
             status["slices"]["without_home"]) for status in statuses} == {(0, 0, 0)}


def wait_for_homes(cluster, name):
    wait_until(lambda: cluster.get_node_status(name)["home_slices"] > 0, f"homes on {name}")


def test_rolling_restart_of_every_node_under_load(start_cluster):
    cluster = start_cluster(controllers=4, etcd_members=3,
                            failure_timeout=LOAD_FAILURE_TIMEOUT)
    with run_vireo(cluster):
        with assert_always_mirrored(cluster):
            for name in cluster.get_node_names("controller"):
                cluster.terminate_nodes(name)
                # The drained cache holds nothing that is needed, as after a reboot.
                cluster.erase_storage(name)
                cluster.start_node(name)
                wait_for_homes(cluster, name)
        for name in cluster.get_node_names("pool") + cluster.get_node_names("etcd"):
            cluster.terminate_nodes(name)
            cluster.start_node(name)
            if name.startswith("pool"):
                cluster.wait_for_state(name, "up")
            cluster.wait_for_health()
            cluster.create_volume(f"after-{name}", MIB)


def test_growth_from_4_to_8_controllers_and_back_under_load(start_cluster):
    """The loads' client file lists only the controllers that are removed."""
    cluster = start_cluster(controllers=4, failure_timeout=LOAD_FAILURE_TIMEOUT)
    old_names = cluster.get_node_names("controller")
    old_cache_paths = [node.cache_path for node in cluster.get_nodes("controller")]
    with run_vireo(cluster), assert_always_mirrored(cluster):
        new_names = cluster.run_command("add", "--dir", cluster.directory, "controller",
                                        "--count", 4).stdout.split()
        assert new_names == [f"controller-{number}" for number in range(5, 9)]
        for name in new_names:
            wait_for_homes(cluster, name)
        cluster.run_command("remove", "--dir", cluster.directory, *old_names)
        assert [node["name"] for node in cluster.get_status()["controllers"]] == new_names
        assert cluster.get_node_names("controller") == new_names
        assert_contents(cluster, "disk", create_filled_volume(cluster, "disk"))
    assert not any(map(os.path.exists, old_cache_paths))


def test_replacing_a_pool_node_under_load(cluster):
    data = create_filled_volume(cluster, "disk", policy="write-through")
    with run_vireo(cluster):
        assert cluster.run_command("add", "--dir", cluster.directory, "pool").stdout == "pool-4\n"
        cluster.run_command("remove", "--dir", cluster.directory, "pool-1", "pool-2")
    assert {path.name for path in cluster.directory.glob("*.id")} == {"pool-3.id", "pool-4.id"}
    cluster.options = dataclasses.replace(cluster.options, pool_nodes=2)
    empty_caches(cluster)
    assert [node["name"] for node in cluster.get_status()["pool_nodes"]] == ["pool-3", "pool-4"]
    assert_contents(cluster, "disk", data)
    result = cluster.run_command("remove", "--dir", cluster.directory, "pool-3", expected_status=1)
    assert "expected at least 2" in result.stderr


@pytest.mark.parametrize("role, key", [("controller", "home_slices"), ("pool", "replica_slices")])
def test_drain_resume_and_remove(cluster, role, key):
    name = f"{role}-1"
    data = create_filled_volume(cluster, "disk", policy="write-through")
    assert "drain or stop it first" in cluster.run_command(role, "remove", name,
                                                           expected_status=1).stderr
    cluster.run_command(role, "drain", name)
    node = cluster.get_node_status(name)
    assert (node["state"], node["drain_reason"], node[key]) == ("drained", "administrator", 0)
    result = cluster.run_command(role, "drain", f"{role}-2", expected_status=1)
    assert f"{role}-2 cannot be drained" in result.stderr
    cluster.run_command(role, "resume", name)
    wait_until(lambda: cluster.get_node_status(name)[key] > 0, f"copies on {name}")

    process = cluster.find_process(name)
    cluster.run_command(role, "drain", name)
    cluster.run_command(role, "remove", name)
    wait_until(lambda: has_exited(process), f"the exit of {name}")
    cluster.wait_for_health()
    assert_contents(cluster, "disk", data)


def test_a_pool_drain_that_does_not_fit_is_refused(start_cluster):
    cluster = start_cluster(pool_capacity="128M")
    capacity = cluster.get_node_status("pool-1")["capacity_bytes"]
    create_filled_volume(cluster, "disk", capacity // MIB * MIB, "write-through")
    wait_until(lambda: get_pool_used_bytes(cluster) > 1.9 * capacity, "the pool's space counters")
    assert "add a pool node first" in cluster.run_command("pool", "drain", "pool-1",
                                                          expected_status=1).stderr
    assert cluster.get_node_status("pool-1")["state"] == "up"


def test_status_shows_failed_nodes_first_and_when_redundancy_returns(start_cluster):
    cluster = start_cluster(controllers=10, cache_size="32M", pool_nodes=2)
    assert cluster.get_status()["seconds_until_redundant"] == 0
    cluster.kill_nodes("controller-10", "pool-2")
    for name in ("controller-10", "pool-2"):
        cluster.wait_for_state(name, "down")
    wait_until(lambda: "Redundancy returns after a pool node in a second failure domain is up."
               in cluster.get_status()["risks"], "the estimate")
    lines = cluster.run_command("status").stdout.splitlines()
    rows = [line.split()[:2] for line in lines if line.startswith("controller-")]
    assert (len(rows), rows[0]) == (8, ["controller-10", "down"])
    assert len(lines) <= 24


def test_sigterm_to_all_storage_nodes_destages_everything(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    controller_names = cluster.get_node_names("controller")
    cluster.terminate_nodes(*controller_names, *cluster.get_node_names("pool"))
    cluster.destroy_nodes(*controller_names)
    cluster.start()
    assert cluster.get_status()["health"] == "ok"
    assert_contents(cluster, "disk", data)


def test_sigterm_to_one_of_two_controllers_leaves_no_single_copy(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.terminate_nodes("controller-1")
    cluster.destroy_nodes("controller-1", "controller-2")
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_sigterm_without_etcd_exits_and_keeps_the_cache(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.kill_nodes("etcd-1")
    cluster.terminate_nodes(*cluster.get_node_names("controller"))
    assert "etcd is unavailable" in Path(cluster.get_node("controller-1").log_path).read_text()
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_pool_nodes_planned_restart_postpones_the_rebuild(start_cluster):
    cluster = start_cluster(failure_timeout=LOAD_FAILURE_TIMEOUT)
    create_filled_volume(cluster, "disk", policy="write-through")
    replica_count = cluster.get_node_status("pool-1")["replica_slices"]
    cluster.terminate_nodes("pool-1")
    data = overwrite_volume(cluster, "disk")
    status = cluster.get_status()
    assert sum(node["copied_bytes_total"] for node in status["pool_nodes"]) == 0
    assert status["seconds_until_redundant"] is None
    assert "Redundancy returns after pool-1 has restarted" in "".join(status["risks"])
    cluster.start_node("pool-1")
    cluster.wait_for_health()
    restarted_node, *other_nodes = cluster.get_status()["pool_nodes"]
    assert restarted_node["replica_slices"] == replica_count
    assert [node["copied_bytes_total"] for node in other_nodes] == [0, 0]
    cluster.destroy_nodes("pool-2")
    empty_caches(cluster)
    assert_contents(cluster, "disk", data)


def test_a_slow_controller_is_drained(start_cluster):
    """The controller runs for 10 ms at a time, and is never silent for the failure timeout."""
    cluster = start_cluster(failure_timeout=LOAD_FAILURE_TIMEOUT)
    data = create_filled_volume(cluster, "disk")

    def is_drained():
        for _ in range(4):
            with cluster.pause_node("controller-2"):
                time.sleep(0.4)
            time.sleep(0.01)
        return cluster.get_node_status("controller-2")["drain_reason"] == "slow"

    wait_until(is_drained, "the drain of controller-2")
    cluster.wait_for_state("controller-2", "drained")
    assert "normal speed: controller-2" in cluster.run_command("status").stdout
    assert_contents(cluster, "disk", data)


def test_a_refused_drain_of_several_nodes_drains_none(cluster):
    result = cluster.run_command("controller", "drain", "controller-1", "controller-2",
                                 expected_status=1)
    assert "controller-2 cannot be drained" in result.stderr
    assert [row["state"] for row in cluster.get_status()["controllers"]] == ["up"] * 3


def test_control_characters_in_a_node_name_are_escaped(cluster):
    result = cluster.run_command("pool", "drain", "x\n\x1by", expected_status=1)
    assert result.stderr == "symblock: pool node 'x\\n\\x1by' does not exist\n"


def prepare_exit(cluster, member_name, **options):
    return cluster.run_command("etcd", "prepare-exit", "--cluster-file",
                               cluster.directory / "cluster.toml", member_name, **options)


def test_the_cluster_stops_before_etcd_loses_its_quorum(start_cluster):
    cluster = start_cluster(etcd_members=3, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk", MIB)
    prepare_exit(cluster, "etcd-1")
    assert not cluster.get_status()["is_stopping"]
    cluster.kill_nodes("etcd-1")
    prepare_exit(cluster, "etcd-2")
    cluster.kill_nodes("etcd-2")
    prepare_exit(cluster, "etcd-3")
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_the_cluster_stops_while_it_has_two_pool_nodes(start_cluster):
    """The steps of the systemd units, on the second of three machines that power off in turn."""
    cluster = start_cluster(etcd_members=3, pool_nodes=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.kill_nodes("etcd-1")
    for name in ("controller-2", "pool-2"):
        cluster.send_signal(name, signal.SIGTERM)
        wait_until(lambda: cluster.find_process(name) is None, f"the exit of {name}")
        prepare_exit(cluster, "etcd-2")
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_stop_with_one_pool_node_fails_and_keeps_both_cached_copies(start_cluster):
    cluster = start_cluster(pool_nodes=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.kill_nodes("pool-1")
    result = prepare_exit(cluster, "etcd-1", expected_status=1)
    assert "needs pool nodes in 2 failure domains, but has 1" in result.stderr
    assert "down: pool-1" in result.stderr
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.erase_storage("controller-1")
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_member_on_a_machine_that_shuts_down_does_not_count(start_cluster):
    """Two machines power off together, and both members still run."""
    cluster = start_cluster(etcd_members=3)
    prepare_exit(cluster, "etcd-2")
    assert not cluster.get_status()["is_stopping"]
    prepare_exit(cluster, "etcd-1")
    assert cluster.get_status()["is_stopping"]
