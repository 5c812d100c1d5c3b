"""Commands get past etcd members and controllers that accept connections but never answer."""

import contextlib
import re
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import find_binary
from harness.etcd import wait_for_etcd_member


def add_unlisted_controllers(cluster):
    """Returns the path of a cluster file that lacks the added controllers."""
    old_path = shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "old.toml")
    cluster.run_command("add", "--dir", cluster.directory, "controller", "--count", 2)
    cluster.wait_for_health()
    return old_path


def test_prepare_exit_reads_the_map_while_the_first_member_hangs(start_cluster):
    cluster = start_cluster(controllers=2, etcd_members=3)
    old_path = add_unlisted_controllers(cluster)
    for name in ("controller-1", "controller-2"):
        cluster.terminate_nodes(name)
    with cluster.pause_node("etcd-1"):
        cluster.run_command("etcd", "prepare-exit", "--cluster-file", old_path, "etcd-2")
        assert cluster.get_status()["is_stopping"]


def test_prepare_exit_stops_the_cluster_while_the_listed_controller_hangs(start_cluster):
    cluster = start_cluster(controllers=2)
    old_path = add_unlisted_controllers(cluster)
    cluster.terminate_nodes("controller-2")
    with cluster.pause_node("controller-1"):
        cluster.wait_for_state("controller-1", "down")
        cluster.run_command("etcd", "prepare-exit", "--cluster-file", old_path, "etcd-1")
        assert cluster.get_status()["is_stopping"]


def test_etcd_is_reseeded_while_the_first_member_hangs(start_cluster):
    cluster = start_cluster(etcd_members=3)
    cluster.stop()
    names = cluster.get_node_names("etcd")
    cluster.destroy_nodes(*names)
    for name in names:
        cluster.start_node(name, "--bootstrap")
    for name in names:
        wait_for_etcd_member(cluster.directory, name)
    with cluster.pause_node("etcd-1"):
        result = cluster.run_command("etcd", "reseed", "--dir", cluster.directory,
                                     "--ignore-unreachable", "--accept-data-loss")
    assert "Replaced map version 0" in result.stdout


def list_errors_beside_silent_endpoints(cluster, silent_count):
    """Runs 24 commands whose client file has `silent_count` further controllers."""
    config_path = cluster.directory / "silent.toml"
    shutil.copy(cluster.directory / "client.toml", config_path)

    def list_volumes(_):
        return subprocess.run([find_binary(), "volume", "list", "--config", config_path],
                              capture_output=True, text=True)

    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.2", 0)))
                     for _ in range(silent_count)]
        entries = "".join(f'"127.0.0.2:{listener.getsockname()[1]}", ' for listener in listeners)
        text, count = re.subn(r"controllers = \[", rf"\g<0>{entries}", config_path.read_text())
        assert count == 1
        config_path.write_text(text)
        with ThreadPoolExecutor(24) as executor:
            results = list(executor.map(list_volumes, range(24)))
    return [result.stderr for result in results if result.returncode != 0]


def test_commands_succeed_although_adjacent_controller_endpoints_are_silent(start_cluster):
    assert list_errors_beside_silent_endpoints(start_cluster(controllers=8), 20) == []
