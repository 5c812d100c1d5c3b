"""etcd members return with old, copied or damaged data, and lose no version of the map."""

import contextlib
import os
import re
import shutil
import urllib.request
from pathlib import Path

import pytest

from harness import wait_until
from harness.etcd import post_etcd_request, wait_for_etcd_member
from volume_data import MIB, assert_contents, create_filled_volume

MEMBER_NAMES = ("etcd-1", "etcd-2", "etcd-3")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(etcd_members=3)


def read_log(cluster, name):
    return Path(cluster.get_node(name).log_path).read_text()


def wait_for_members(cluster, *names):
    for name in names:
        wait_for_etcd_member(cluster.directory, name)


def replace_directory(backup_directory, data_directory):
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)


def overwrite_changed_files(backup_directory, data_directory):
    for name in ("member/wal", "member/snap"):
        shutil.copytree(backup_directory / name, data_directory / name, dirs_exist_ok=True)


def restore_without_evidence(backup_directory, data_directory):
    """Has the effect of reverting a block device to a snapshot."""
    replace_directory(backup_directory, data_directory)
    (data_directory / "member" / "symblock-start").unlink(missing_ok=True)


def roll_back_second_member(cluster, scratch_directory, restore_backup):
    """Leaves all members stopped: etcd-1 is current, etcd-2 rolled back, and etcd-3 lags."""
    data_directory = Path(cluster.get_node("etcd-2").data_dir)
    with cluster.pause_node("etcd-2"):
        shutil.copytree(data_directory, scratch_directory / "backup")
    cluster.kill_nodes("etcd-3")
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.kill_nodes("etcd-1", "etcd-2")
    restore_backup(scratch_directory / "backup", data_directory)
    return data


@contextlib.contextmanager
def hide_node_maps(cluster):
    """To a starting member, this has the effect of nodes on unreachable machines."""
    with contextlib.ExitStack() as stack:
        for name in cluster.get_node_names("controller") + cluster.get_node_names("pool"):
            stack.enter_context(cluster.pause_node(name))
            directory = cluster.directory / name
            stack.callback(directory.rename(directory.with_suffix(".hidden")).rename, directory)
        yield


def start_current_member_last(cluster):
    with hide_node_maps(cluster):
        cluster.start_node("etcd-2")
        cluster.start_node("etcd-3")
        wait_for_members(cluster, "etcd-2", "etcd-3")
    cluster.start_node("etcd-1")
    wait_for_members(cluster, "etcd-1")


def assert_takeover_succeeds(cluster, data):
    cluster.kill_nodes("controller-1")
    cluster.wait_for_state("controller-1", "down")
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("restore_backup", [replace_directory, overwrite_changed_files])
def test_a_restored_member_forms_no_quorum_with_a_lagging_one(cluster, scratch_directory,
                                                              restore_backup):
    data = roll_back_second_member(cluster, scratch_directory, restore_backup)
    cluster.start_node("etcd-3")
    cluster.start_node("etcd-2")

    def is_waiting():
        assert not post_etcd_request(cluster.directory, "etcd-3", "kv/range", {"key": "AA=="})
        return "was copied or restored, and etcd-1 is down" in read_log(cluster, "etcd-2")

    wait_until(is_waiting, "etcd-2 to wait for etcd-1")
    cluster.start_node("etcd-1")
    wait_for_members(cluster, *MEMBER_NAMES)
    assert "rolled back" not in read_log(cluster, "etcd-1")
    assert_takeover_succeeds(cluster, data)


def test_the_current_member_restores_a_quorum_that_rolled_back(cluster, scratch_directory):
    data = roll_back_second_member(cluster, scratch_directory, restore_without_evidence)
    start_current_member_last(cluster)
    assert_takeover_succeeds(cluster, data)


def test_a_single_version_that_only_a_killed_member_has_is_restored(cluster, scratch_directory):
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    data_directory = Path(cluster.get_node("etcd-2").data_dir)
    cluster.kill_nodes("etcd-3")
    with cluster.pause_node("etcd-2"):
        shutil.copytree(data_directory, scratch_directory / "backup")
    cluster.create_volume("last", MIB)
    cluster.kill_nodes("etcd-1", "etcd-2")
    restore_without_evidence(scratch_directory / "backup", data_directory)
    start_current_member_last(cluster)
    assert_takeover_succeeds(cluster, data)


def test_the_last_member_with_data_restores_a_new_quorum(cluster):
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.kill_nodes(*MEMBER_NAMES)
    for name in ("etcd-2", "etcd-3"):
        cluster.erase_storage(name)
        cluster.start_node(name, "--bootstrap")
    wait_for_members(cluster, "etcd-2", "etcd-3")
    result = cluster.run_command("etcd", "reseed", "--dir", cluster.directory, expected_status=1)
    assert "etcd-1 provided no map" in result.stderr
    cluster.start_node("etcd-1")
    wait_for_members(cluster, "etcd-1")
    assert_takeover_succeeds(cluster, data)


def test_a_majority_restarts_after_a_power_loss_of_all_members(cluster):
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.kill_nodes(*MEMBER_NAMES)
    cluster.start_node("etcd-2")
    cluster.start_node("etcd-3")
    assert_takeover_succeeds(cluster, data)


def test_two_members_of_five_join_at_the_same_time(start_cluster):
    cluster = start_cluster(etcd_members=5)
    names = cluster.get_node_names("etcd")
    for pair in zip(names, names[1:]):
        cluster.destroy_nodes(*pair)
        cluster.start()
        wait_for_members(cluster, *pair)


def test_the_newest_data_wins_if_every_directory_was_copied(cluster, scratch_directory):
    data = roll_back_second_member(cluster, scratch_directory, replace_directory)
    for name in ("etcd-1", "etcd-3"):
        data_directory = Path(cluster.get_node(name).data_dir)
        replace_directory(shutil.copytree(data_directory, scratch_directory / name), data_directory)
    cluster.start()
    assert "rolled back" not in read_log(cluster, "etcd-1")
    assert "joins as a new member" in read_log(cluster, "etcd-2") + read_log(cluster, "etcd-3")
    assert_takeover_succeeds(cluster, data)


def test_a_member_with_unreadable_data_joins_and_keeps_the_files(cluster):
    cluster.kill_nodes("etcd-1")
    data_directory = Path(cluster.get_node("etcd-1").data_dir)
    (data_directory / "member/snap/db").write_bytes(contents := os.urandom(MIB))
    cluster.start_node("etcd-1")
    wait_for_members(cluster, "etcd-1")
    kept_paths = data_directory.glob("detached-*/member/snap/db")
    assert [path.read_bytes() for path in kept_paths] == [contents]


def test_a_failed_member_is_reported_and_forbids_the_stop_of_another(cluster):
    def wait_for_states(*states):
        expected_states = dict(zip(MEMBER_NAMES, states))
        return wait_until(lambda: (status := cluster.get_status()) and expected_states == {
            member["name"]: member["state"] for member in status["etcd_members"]} and status,
            f"the states {states}")

    def check_stop(name, expected_status):
        return cluster.run_command("etcd", "check-stop", "--cluster-file",
                                   cluster.directory / "cluster.toml", name,
                                   expected_status=expected_status)

    def has_down_metric():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(cluster.get_node("pool-1").metrics_uri) as response:
            return re.search(rb'symblock_etcd_member_up\{.*member="etcd-2".*} 0', response.read())

    wait_for_states("up", "up", "up")
    check_stop("etcd-1", 0)
    with cluster.pause_node("etcd-2"):
        status = wait_for_states("up", "down", "up")
        assert status["health"] == "degraded"
        assert "down: etcd-2. The failure of one more" in "".join(status["risks"])
        wait_until(has_down_metric, "the metric")
        cluster.kill_nodes("etcd-2")
    assert "etcd-2" in check_stop("etcd-1", 1).stderr
    check_stop("etcd-2", 0)
    cluster.kill_nodes("etcd-1")
    wait_for_states("down", "down", "no_quorum")
    cluster.start()
    cluster.wait_for_health()


@pytest.mark.parametrize("version, expected_text", [
    ("3.3.25", "expected 3.4 or a later 3.x"),
    ("3.5.16", " --experimental-peer-skip-client-san-verification=true"),
    ("3.7.0", " --peer-skip-client-san-verification=true"),
])
def test_the_flags_follow_the_version_of_etcd(define_cluster, tmp_path, monkeypatch, version,
                                              expected_text):
    deployment = define_cluster()
    deployment.run_command("init", "--dir", deployment.directory, "--cache-size=1G",
                           "--pool-capacity=1G", "--storage", "a=127.0.0.1", "b=127.0.0.2",
                           "c=127.0.0.3")
    cluster_path = deployment.directory / "cluster.toml"
    cluster_path.write_text(cluster_path.read_text().replace("/var/lib/symblock/", ""))
    (tmp_path / "etcd").write_text(f'#!/bin/sh\necho "etcd Version: {version}"\necho "$@"\nexit 1')
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    result = deployment.run_command("run", "etcd", "--cluster-file", cluster_path, "a-etcd",
                                    "--bootstrap", expected_status=1)
    assert expected_text in result.stdout + result.stderr
