"""The operator discards map versions that the pool nodes and the hosts have used."""

import re
import shutil
from pathlib import Path

import pytest

from harness import wait_until
from test_etcd import wait_for_saved_map
from volume_data import MIB, assert_contents, create_filled_volume, overwrite_volume


def read_saved_map(cluster):
    wait_for_saved_map(cluster, "controller-1")
    return (cluster.directory / "controller-1" / "map").read_bytes()


def kill_cluster(cluster):
    for name in cluster.get_node_names("pool"):
        wait_for_saved_map(cluster, name)
    cluster.kill_nodes(*cluster.get_node_names())


def delete_saved_maps(cluster):
    for path in cluster.directory.glob("*/map*"):
        path.unlink()


def reseed_etcd(cluster, *options):
    cluster.erase_storage("etcd-1")
    cluster.start_node("etcd-1")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        *options)


def try_admit_pool_node(cluster, name):
    log_path = Path(cluster.get_node(name).log_path)
    log_path.unlink()
    cluster.start_node(name)
    wait_until(lambda: re.search("older than the pool files|is admitted", log_path.read_text()),
               "a decision")
    return "is admitted" in log_path.read_text()


def test_a_reseed_that_ignores_nodes_reuses_no_version_volume_or_key(cluster, tmp_path):
    create_filled_volume(cluster, "disk", MIB, policy="write-through")
    cluster.terminate_nodes("controller-1")
    for command in ["pause", "resume"] * 20:
        cluster.run_command("balancer", command)
    viewer_path = tmp_path / "viewer.toml"
    cluster.run_command("admin", "create", "guest", "--role", "viewer", "--output", viewer_path)
    create_filled_volume(cluster, "secret", MIB, policy="write-through")
    overwrite_volume(cluster, "disk")
    kill_cluster(cluster)
    for name in cluster.get_node_names("pool") + ["controller-2", "controller-3"]:
        for path in (cluster.directory / name).glob("map*"):
            path.unlink()
    cluster.destroy_nodes("controller-2", "controller-3")
    reseed_etcd(cluster)
    cluster.start()

    cluster.run_command("admin", "create", "root", "--role", "administrator", "--output", "-")
    assert cluster.get_error("volume", "list", "--config",
                             viewer_path)["code"] == "permission_denied"
    cluster.create_volume("empty", MIB)
    assert_contents(cluster, "empty", bytes(MIB))
    data = overwrite_volume(cluster, "disk")
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_pool_node_without_its_map_refuses_an_older_copy_of_etcd(cluster, tmp_path):
    create_filled_volume(cluster, "disk", MIB, policy="write-through")
    etcd_directory = cluster.get_node("etcd-1").data_dir
    cluster.kill_nodes("etcd-1")
    shutil.copytree(etcd_directory, tmp_path / "backup")
    cluster.start_node("etcd-1")
    cluster.run_command("balancer", "pause")
    data = overwrite_volume(cluster, "disk")
    kill_cluster(cluster)
    delete_saved_maps(cluster)
    shutil.rmtree(etcd_directory)
    shutil.move(tmp_path / "backup", etcd_directory)
    cluster.start_node("etcd-1")
    for _ in range(2):  # The first process stores the older map.
        assert not try_admit_pool_node(cluster, "pool-1")
        wait_until((cluster.directory / "pool-1" / "map").exists, "the older map to be stored")
        cluster.kill_nodes("pool-1")

    for name in cluster.get_node_names("pool"):
        shutil.copy(cluster.directory / name / "used-map", cluster.directory / name / "map")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable")
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.xfail(reason="an outdated node cannot tell an older copy of etcd from the current one",
                   strict=True, raises=pytest.fail.Exception)
def test_reseed_succeeds_after_an_outdated_node_has_started_on_a_copy_of_etcd(cluster, tmp_path):
    cluster.create_volume("disk", MIB)
    etcd_directory = cluster.get_node("etcd-1").data_dir
    cluster.kill_nodes("pool-1", "etcd-1")
    shutil.copytree(etcd_directory, tmp_path / "backup")
    cluster.start_node("etcd-1")
    cluster.create_volume("later", MIB)
    cluster.kill_nodes(*cluster.get_node_names())
    shutil.rmtree(etcd_directory)
    shutil.move(tmp_path / "backup", etcd_directory)
    cluster.start_node("etcd-1")
    assert try_admit_pool_node(cluster, "pool-1")
    result = cluster.run_command("etcd", "reseed", "--dir", cluster.directory,
                                 "--ignore-unreachable", expected_status=None)
    if "has forked" in result.stderr:
        pytest.fail(result.stderr)


@pytest.mark.parametrize("command", [
    "volume delete disk --purge --detach --accept-data-loss --with-snapshots",
    "snapshot delete disk@old", "pool drain pool-1"])
def test_a_pool_node_refuses_a_map_that_lists_what_it_has_discarded(cluster, command):
    create_filled_volume(cluster, "disk", MIB, policy="write-through")
    cluster.run_command("snapshot", "create", "disk@old", "--durable")
    old_map = read_saved_map(cluster)
    cluster.run_command(*command.split())
    kill_cluster(cluster)
    delete_saved_maps(cluster)
    (cluster.directory / "controller-1" / "map").write_bytes(old_map)
    reseed_etcd(cluster, "--accept-data-loss")
    assert not try_admit_pool_node(cluster, "pool-1")
