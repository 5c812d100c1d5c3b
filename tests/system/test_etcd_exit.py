"""The checks before an etcd member exits, while the other members are not all usable."""

import os
import subprocess
import sys
from pathlib import Path

from harness import Cluster, ClusterOptions, find_binary, wait_until
from harness.cluster import has_exited
from harness.etcd import read_etcd_members, wait_for_etcd_member


def list_members_with_leader_last(cluster):
    def is_leader(name):
        status = wait_for_etcd_member(cluster.directory, name)
        return status["leader"] == status["header"]["member_id"]

    return sorted(cluster.get_node_names("etcd"), key=is_leader)


def test_prepare_exit_stops_the_cluster_if_another_member_hangs(start_cluster):
    cluster = start_cluster(etcd_members=3)
    with cluster.pause_node("etcd-2"):
        cluster.run_command("etcd", "prepare-exit", "--cluster-file",
                            cluster.directory / "cluster.toml", "etcd-1")
        assert cluster.get_status()["is_stopping"]


def test_prepare_exit_counts_a_member_that_has_restarted_since_its_own(start_cluster):
    cluster = start_cluster(etcd_members=3)
    command = ("etcd", "prepare-exit", "--cluster-file", cluster.directory / "cluster.toml")
    cluster.run_command(*command, "etcd-1")
    cluster.kill_nodes(*cluster.get_node_names("etcd"))
    cluster.start()
    for name in cluster.get_node_names("etcd"):
        wait_for_etcd_member(cluster.directory, name)
    wait_until(lambda: cluster.run_command("etcd", "check-stop", *command[2:], "etcd-2",
                                           expected_status=None).returncode == 0, "all links")
    cluster.run_command(*command, "etcd-2")
    assert not cluster.get_status()["is_stopping"]


def test_prepare_exit_counts_an_announcement_from_before_a_clock_step(start_cluster, tmp_path):
    cluster = start_cluster(etcd_members=3)
    options = ("--cluster-file", cluster.directory / "cluster.toml")
    cluster.kill_nodes("etcd-1")
    # The member reads the boot time, which each step of the clock changes, from this file.
    stat_path = tmp_path / "stat"
    stat_path.write_text("btime 1000\n")
    with subprocess.Popen(
            ["unshare", "--map-root-user", "--mount", "sh", "-c",
             'mount --bind "$0" /proc/stat && exec "$@"',
             stat_path, find_binary(), "run", "etcd", *options, "etcd-1"]) as member:
        try:
            for name in ("etcd-2", "etcd-1"):
                wait_until(lambda: cluster.run_command("etcd", "check-stop", *options, name,
                                                       expected_status=None).returncode == 0,
                           "all links")
            cluster.run_command("etcd", "prepare-exit", *options, "etcd-1")
            assert not cluster.get_status()["is_stopping"]
            stat_path.write_text("btime 1002\n")
            cluster.run_command("etcd", "prepare-exit", *options, "etcd-2")
            assert cluster.get_status()["is_stopping"]
        finally:
            member.kill()


def test_the_unit_restarts_a_member_after_any_exit():
    """etcd exits with 0 after its removal, and dies of SIGPIPE. systemd calls both clean."""
    unit_path = Path(__file__).parents[2] / "packaging" / "systemd" / "symblock-etcd@.service"
    assert "Restart=always" in unit_path.read_text().splitlines()


def test_the_leader_exits_on_sigterm_while_a_follower_hangs(start_cluster):
    cluster = start_cluster(etcd_members=3)
    follower, _, leader = list_members_with_leader_last(cluster)
    with cluster.pause_node(follower):
        log_path = Path(cluster.get_node(leader).log_path)
        wait_until(lambda: "i/o timeout" in log_path.read_text(), "the link to time out")
        process = cluster.find_process(leader)
        process.terminate()
        wait_until(lambda: has_exited(process), "the leader's exit", 20)


def check_stop_with_broken_link(cluster):
    first, second, leader = list_members_with_leader_last(cluster)
    members = read_etcd_members(cluster.directory)
    command = ("etcd", "check-stop", "--cluster-file", cluster.directory / "cluster.toml", leader)
    wait_until(lambda: cluster.run_command(*command, expected_status=None).returncode == 0,
               "all links to work")
    # Only the leader's existing connections reach the followers' peer ports.
    leader_ports = {entry.laddr.port for entry in cluster.find_process(leader).connections()}
    peer_ports = {members[name]["peer_port"] for name in (first, second)}
    subprocess.run(["nft", "add table ip test { chain input { type filter hook input priority 0; "
                    f"tcp dport {peer_ports} tcp sport != {leader_ports} drop; }}; }}"], check=True)
    wait_until(lambda: "cannot reach each other" in cluster.run_command(
        *command, expected_status=None).stderr, "the refusal")


def test_check_stop_fails_if_the_other_members_cannot_reach_each_other(tmp_path):
    subprocess.run(["unshare", "--map-root-user", "--net", sys.executable, __file__, tmp_path],
                   env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}, check=True)


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(Path(sys.argv[1]), ClusterOptions(etcd_members=3)) as isolated_cluster:
        check_stop_with_broken_link(isolated_cluster)
