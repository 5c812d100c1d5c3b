"""Faults after which etcd could stay unusable or lose a change.

Only pytest.fail counts as the expected failure, so an error in the setup fails the test.
"""

import os
import secrets
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import Cluster, ClusterOptions
from harness.etcd import post_etcd_request, read_etcd_members, wait_for_etcd_member
from harness.waiting import wait_until
from test_etcd_exit import list_members_with_leader_last
from test_etcd_membership import (hide_node_maps, replace_directory, restore_without_evidence,
                                  roll_back_second_member, wait_for_members)
from volume_data import MIB

NO_COMMIT_EXIT_STATUS = 3
PAUSE_MESSAGE = "pausing it"


def mark_known_issue(reason, strict=True):
    return pytest.mark.xfail(reason=reason, strict=strict, raises=pytest.fail.Exception)


def block_file_creation(path):
    wait_until(lambda: subprocess.run(["mkdir", path]).returncode == 0, f"{path} to be unused")


def can_create_volumes(cluster, *names):
    return cluster.run_command("volume", "create", *names, "--size", MIB,
                               expected_status=None).returncode == 0


@pytest.mark.parametrize("restarts_third_member", [False, pytest.param(
    True, marks=mark_known_issue("a member without a quorum cannot show that its IDs are newer"))])
def test_two_members_return_with_copies_from_before_their_restarts(start_cluster, scratch_directory,
                                                                   restarts_third_member):
    cluster = start_cluster(etcd_members=3)
    directories = {name: Path(cluster.get_node(name).data_dir) for name in ("etcd-1", "etcd-2")}
    for name, directory in directories.items():
        cluster.kill_nodes(name)
        shutil.copytree(directory, scratch_directory / name)
        cluster.start_node(name)
        wait_for_members(cluster, name)
    cluster.kill_nodes(*directories)
    if restarts_third_member:
        cluster.kill_nodes("etcd-3")
        cluster.start_node("etcd-3")
    for name, directory in directories.items():
        replace_directory(scratch_directory / name, directory)
        cluster.run_command("start", "--dir", cluster.directory, name, expected_status=None)
    if not can_create_volumes(cluster, "disk"):
        pytest.fail("etcd has no quorum, although every member was started")


def test_a_reverted_member_that_starts_first_detaches_no_current_data(start_cluster,
                                                                      scratch_directory):
    cluster = start_cluster(etcd_members=3)
    data_directory = Path(cluster.get_node("etcd-1").data_dir)
    with cluster.pause_node("etcd-1"):
        shutil.copytree(data_directory, scratch_directory / "backup")
    current_names = ("etcd-2", "etcd-3")
    for name in current_names:
        cluster.kill_nodes(name)
        cluster.start_node(name)
        wait_for_members(cluster, name)
    cluster.create_volume("disk", MIB)
    cluster.kill_nodes("etcd-1", *current_names)
    restore_without_evidence(scratch_directory / "backup", data_directory)

    def read_log(name):
        return Path(cluster.get_node(name).log_path).read_text()

    with hide_node_maps(cluster):
        cluster.run_command("start", "--dir", cluster.directory, "etcd-1", expected_status=None)
        wait_until(lambda: "starting from the stored data" in read_log("etcd-1"), "etcd-1's start")
    for name in current_names:
        cluster.run_command("start", "--dir", cluster.directory, name, expected_status=None)
    wait_until(lambda: can_create_volumes(cluster, secrets.token_hex(4)), "a current quorum")
    for name in current_names:
        assert "its member ID has been replaced" not in read_log(name)


@mark_known_issue("a member that has removed its old ID needs both other members to join")
def test_a_member_fails_while_another_joins(start_cluster):
    cluster = start_cluster(etcd_members=3)
    member_id = wait_for_etcd_member(cluster.directory, "etcd-1")["header"]["member_id"]
    cluster.kill_nodes("etcd-1")

    def remove_member():
        """The first request of the two with which a member joins."""
        post_etcd_request(cluster.directory, "etcd-3", "cluster/member/remove", {"ID": member_id})
        response = post_etcd_request(cluster.directory, "etcd-3", "cluster/member/list", {})
        return response and len(response["members"]) == 2

    wait_until(remove_member, "the removal of etcd-1")
    cluster.kill_nodes("etcd-2")
    cluster.run_command("start", "--dir", cluster.directory, "etcd-1", expected_status=None)
    if not can_create_volumes(cluster, "disk"):
        pytest.fail("etcd has no quorum, although two of three members were started")


def is_second_member_waiting(cluster):
    if post_etcd_request(cluster.directory, "etcd-3", "kv/range", {"key": "AA=="}):
        pytest.fail("two members with old data serve reads")
    return "etcd-1 is down" in Path(cluster.get_node("etcd-2").log_path).read_text()


def test_a_reverted_member_forms_no_quorum_with_a_lagging_one(start_cluster, scratch_directory):
    cluster = start_cluster(etcd_members=3)
    roll_back_second_member(cluster, scratch_directory, restore_without_evidence)
    cluster.start_node("etcd-2")
    cluster.start_node("etcd-3")
    wait_until(lambda: is_second_member_waiting(cluster), "etcd-2 to wait for etcd-1")


@mark_known_issue("without a node's map, a reverted member has no evidence of its rollback")
def test_a_reverted_member_that_reaches_no_node_forms_no_quorum(start_cluster, scratch_directory):
    cluster = start_cluster(etcd_members=3)
    roll_back_second_member(cluster, scratch_directory, restore_without_evidence)
    with hide_node_maps(cluster):
        cluster.start_node("etcd-2")
        cluster.start_node("etcd-3")
        wait_until(lambda: is_second_member_waiting(cluster), "etcd-2 to wait for etcd-1")


@pytest.mark.parametrize("can_controllers_store", [True, False])
def test_the_last_change_survives_the_loss_of_etcd_and_a_kill_of_all_nodes(cluster,
                                                                           can_controllers_store):
    names = cluster.get_node_names("controller") + cluster.get_node_names("pool")
    processes = [cluster.find_process(name) for name in names]
    cluster.create_volume("stored", MIB)
    for name in names:
        path = cluster.directory / name / "map"
        wait_until(lambda: path.exists() and b"stored" in path.read_bytes(), f"the map of {name}")
    if not can_controllers_store:
        for name in cluster.get_node_names("controller"):
            for file_name in (".map.tmp", ".map-log.tmp"):
                block_file_creation(cluster.directory / name / file_name)
    for volume_name in ("previous", "last"):
        cluster.create_volume(volume_name, MIB)
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.erase_storage("etcd-1")
    cluster.start_node("etcd-1", "--bootstrap")
    wait_for_members(cluster, "etcd-1")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory)
    cluster.start()
    if "last" not in cluster.get_volume_names():
        pytest.fail("the last volume is lost")


def test_no_change_is_confirmed_until_a_node_can_store_it(cluster):
    paths = [cluster.directory / name / file_name for file_name in (".map.tmp", ".map-log.tmp")
             for name in cluster.get_node_names("controller") + cluster.get_node_names("pool")]
    for path in paths:
        block_file_creation(path)
    with cluster.start_command("volume", "create", "disk", "--size", str(MIB)) as command:
        with pytest.raises(subprocess.TimeoutExpired):
            command.wait(4)
        paths[-1].rmdir()
        assert command.wait() == 0


def test_a_node_that_cannot_store_the_map_joins_and_changes_it_through_its_peers(cluster):
    cluster.kill_nodes("controller-1")
    for file_name in (".map.tmp", ".map-log.tmp"):
        (cluster.directory / "controller-1" / file_name).unlink(missing_ok=True)
        block_file_creation(cluster.directory / "controller-1" / file_name)
    cluster.start()
    cluster.kill_nodes("controller-2", "controller-3")
    cluster.create_volume("disk", MIB)
    log = Path(cluster.get_node("controller-1").log_path).read_text()
    assert "cannot store the map" in log
    assert "no node is known to have stored" not in log


def create_volumes_without_large_packets(cluster, kills_follower):
    """The leader's large packets are lost, on the followers' connections and on its own."""
    members = read_etcd_members(cluster.directory)
    names = list_members_with_leader_last(cluster)
    *follower_ports, leader_port = (members[name]["peer_port"] for name in names)
    if kills_follower:
        cluster.kill_nodes(names[0])
    subprocess.run(["nft", "add table ip test { chain input { type filter hook input priority 0; "
                    f"tcp sport {leader_port} meta length > 3000 drop; "
                    f"tcp dport {set(follower_ports)} meta length > 3000 drop; }}; }}"], check=True)
    return can_create_volumes(cluster, *(f"v{secrets.token_hex(24)}" for _ in range(256)))


def run_in_network_namespace(*arguments):
    return subprocess.run(
        ["unshare", "--map-root-user", "--net", sys.executable, __file__, *arguments],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})


def test_a_leader_that_loses_its_large_packets_is_replaced(tmp_path):
    result = run_in_network_namespace(tmp_path)
    if result.returncode == NO_COMMIT_EXIT_STATUS:
        pytest.fail("no map change commits")
    result.check_returncode()


def test_a_leader_is_not_paused_if_no_other_can_be_elected(tmp_path, capfd):
    assert run_in_network_namespace(tmp_path, "--kill-follower").returncode == NO_COMMIT_EXIT_STATUS
    assert PAUSE_MESSAGE not in capfd.readouterr().out


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(Path(sys.argv[1]), ClusterOptions(etcd_members=3)) as isolated_cluster:
        has_committed = create_volumes_without_large_packets(isolated_cluster,
                                                             "--kill-follower" in sys.argv)
        isolated_cluster.kill_nodes(*isolated_cluster.get_node_names())
        for member in isolated_cluster.get_nodes("etcd"):
            print(Path(member.log_path).read_text())
    sys.exit(0 if has_committed else NO_COMMIT_EXIT_STATUS)
