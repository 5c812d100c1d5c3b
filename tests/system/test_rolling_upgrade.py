"""Upgrades to the program of tests/next_release, which has cluster version 6 and a new field."""

import hashlib
import json
import struct
import subprocess
from pathlib import Path

import msgpack
import nbd

from fault_campaign.load import LoadOptions
from harness import find_binary, wait_until
from host_agent import run_agent
from library_host import Host
from test_etcd_membership import restore_without_evidence, roll_back_second_member
from test_etcd_outages import is_second_member_waiting
from verified_load import LOAD_FAILURE_TIMEOUT, run_verified_loads

OLD_BINARY = find_binary()
NEW_BINARY = OLD_BINARY.parents[1] / "next_release" / "symblock"
MACHINES = [[f"controller-{number}", f"pool-{number}"] for number in (1, 2, 3)]
NODE_NAMES = [name for names in MACHINES for name in names]
REFUSAL = "the map has format version 6, and this program supports only 1 to 5"
FILE_HEADER_SIZE = 16
CHANGE_HEADER_SIZE = 40


def run_binary(binary, cluster, *arguments):
    return subprocess.run([binary, *map(str, arguments)], env=cluster.get_environment(),
                          cwd=cluster.directory, capture_output=True, text=True, timeout=300)


def start_nodes(binary, cluster, *names):
    for name in names:
        result = run_binary(binary, cluster, "start", "--dir", cluster.directory, name)
        assert result.returncode == 0, result.stderr
        assert Path(cluster.find_process(name).exe()) == binary


def wait_for_redundancy(cluster):
    def is_redundant():
        status = cluster.get_status()
        return status["health"] == "ok" and all(
            node["state"] == "up" for node in status["controllers"] + status["pool_nodes"])

    wait_until(is_redundant, "health ok with all nodes up")


def restart_machines(binary, cluster, machines):
    for names in machines:
        for name in names:
            cluster.terminate_nodes(name)
            start_nodes(binary, cluster, name)
        wait_for_redundancy(cluster)


def get_versions(cluster):
    return cluster.get_status()["versions"]


def get_warning_text(cluster):
    return "\n".join(cluster.get_status()["warnings"])


def read_stored_volume(cluster, node_name, volume_name):
    """Returns the format version of the node's saved map, and the volume's fields in it."""
    change = (cluster.directory / node_name / "map").read_bytes()[FILE_HEADER_SIZE:]
    volumes = msgpack.unpackb(change[CHANGE_HEADER_SIZE:])[2][0]
    return (struct.unpack_from("<I", change)[0],
            next((fields for fields in volumes if fields[1] == volume_name), None))


def wait_for_stored_volume(cluster, node_name, volume_name, size):
    def read_current_volume():
        version, fields = read_stored_volume(cluster, node_name, volume_name)
        return (version, fields) if fields and fields[2] == size else None

    return wait_until(read_current_volume, f"{node_name} to save the size {size}")


def hash_files(cluster, name):
    paths = [*(cluster.directory / name).iterdir(), cluster.directory / f"{name}.id",
             Path(cluster.get_node(name).cache_path)]
    digests = {}
    for path in filter(Path.is_file, paths):
        with path.open("rb") as file:
            digests[path] = hashlib.file_digest(file, "sha1").hexdigest()
    return digests


def require_refusal(cluster, node_arguments):
    result = run_binary(OLD_BINARY, cluster, *node_arguments)
    assert result.returncode == 1 and REFUSAL in result.stderr, result.stderr


def open_export(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def test_loaded_cluster_is_upgraded_downgraded_and_upgraded_again(start_cluster):
    cluster = start_cluster(failure_timeout=LOAD_FAILURE_TIMEOUT, pool_capacity="512M", slices=32)
    cluster.create_volume("disk", "1M")
    agent_pid = cluster.find_process("agent").pid
    loads = [LoadOptions("vireo-durable", access, 200) for access in ("library", "agent")]
    with run_verified_loads(cluster, loads, ["--threads=1", "--hosts=4", "--set=data_size=64M",
                                             '--set=flush_interval="1s"']):
        restart_machines(NEW_BINARY, cluster, MACHINES[:2])
        assert sorted(get_versions(cluster)["nodes_to_upgrade"]) == MACHINES[2]
        assert "Other nodes support cluster version 6" in get_warning_text(cluster)
        assert "controller-3" in cluster.get_error("cluster", "upgrade")["message"]
        restart_machines(NEW_BINARY, cluster, MACHINES[2:])
        assert "'symblock cluster upgrade' finishes" in get_warning_text(cluster)
        cluster.run_command("volume", "resize", "disk", "--size", "2M")
        version, old_fields = wait_for_stored_volume(cluster, "pool-1", "disk", 2 << 20)
        assert version == 5

        restart_machines(OLD_BINARY, cluster, MACHINES)
        assert get_versions(cluster) == {"cluster_version": 5, "can_upgrade": False,
                                         "nodes_to_upgrade": [], "hosts_to_upgrade": []}
        restart_machines(NEW_BINARY, cluster, MACHINES)
        result = json.loads(run_binary(NEW_BINARY, cluster, "cluster", "upgrade", "--json").stdout)
        assert (result["previous_cluster_version"], result["cluster_version"]) == (5, 6)
        assert "agent" in get_versions(cluster)["hosts_to_upgrade"]
        assert "from before cluster version 6" in get_warning_text(cluster)
        assert cluster.run_query("audit", "list")[-1]["request"] == "cluster upgrade to version 6"

        # The appended field counts resizes. It outlasts a crash, and each node stores it.
        cluster.run_command("volume", "resize", "disk", "--size", "3M")
        cluster.kill_nodes("controller-1")
        start_nodes(NEW_BINARY, cluster, "controller-1")
        wait_for_redundancy(cluster)
        cluster.run_command("volume", "resize", "disk", "--size", "4M")
        for name in NODE_NAMES:
            version, fields = wait_for_stored_volume(cluster, name, "disk", 4 << 20)
            assert (version, fields[-1]) == (6, 2) and len(fields) > len(old_fields)
        assert open_export(cluster.get_volume_uri("disk")).get_size() == 4 << 20

        for name in MACHINES[1]:
            node_arguments = cluster.find_process(name).cmdline()[1:]
            cluster.terminate_nodes(name)
            digests = hash_files(cluster, name)
            require_refusal(cluster, node_arguments)
            assert hash_files(cluster, name) == digests
            start_nodes(NEW_BINARY, cluster, name)
        wait_for_redundancy(cluster)
    assert cluster.find_process("agent").pid == agent_pid
    restart_machines(NEW_BINARY, cluster, [["agent"]])
    wait_until(lambda: not get_versions(cluster)["hosts_to_upgrade"], "the old sessions to close")


def test_node_that_is_down_during_the_upgrade_needs_the_new_release(start_cluster, library,
                                                                    monkeypatch):
    cluster = start_cluster(slices=32)
    cluster.create_volume("disk", "1M")
    result = run_binary(NEW_BINARY, cluster, "cluster", "upgrade")
    assert result.returncode == 1 and "do not support version 6" in result.stderr
    restart_machines(NEW_BINARY, cluster, MACHINES[:2])
    cluster.terminate_nodes(*MACHINES[2])
    assert "pool-3" in cluster.get_error("cluster", "upgrade")["message"]
    start_nodes(NEW_BINARY, cluster, *MACHINES[2])
    wait_for_redundancy(cluster)
    data = bytes(range(256)) * 4096
    open_export(cluster.get_volume_uri("disk")).pwrite(data, 0)

    # Their saved maps stay at version 5, so an old process learns of the upgrade from the others.
    node_arguments = {name: cluster.find_process(name).cmdline()[1:] for name in MACHINES[2]}
    cluster.kill_nodes(*MACHINES[2])
    assert cluster.run_query("cluster", "upgrade")["cluster_version"] == 6
    assert cluster.run_query("cluster", "upgrade")["previous_cluster_version"] == 6
    cluster.run_command("volume", "resize", "disk", "--size", "2M")
    for name in MACHINES[2]:
        require_refusal(cluster, node_arguments[name])
        assert read_stored_volume(cluster, name, "disk")[0] == 5
        assert cluster.get_node_status(name)["max_cluster_version"] == 6
    start_nodes(NEW_BINARY, cluster, *MACHINES[2])
    wait_for_redundancy(cluster)
    for name in MACHINES[2]:
        assert "distrusted" not in Path(cluster.get_node(name).log_path).read_text()
    assert wait_for_stored_volume(cluster, "pool-3", "disk", 2 << 20)[1][-1] == 1
    assert REFUSAL in cluster.get_error("etcd", "reseed", "--dir", cluster.directory,
                                        "--ignore-unreachable")["message"]

    # An old library or agent that starts now receives a snapshot of version 6.
    config_path = cluster.create_host("web", "disk")
    host = Host(library, config_path)
    assert host.read(0, len(data)) == data
    host.close()
    with run_agent(config_path) as get_uri:
        assert open_export(get_uri("disk")).pread(len(data), 0) == data
        assert "web" in get_versions(cluster)["hosts_to_upgrade"]
    monkeypatch.setenv("SYMBLOCK_BINARY", str(NEW_BINARY))
    with run_agent(config_path) as get_uri:
        assert open_export(get_uri("disk")).pread(len(data), 0) == data
        wait_until(lambda: "web" not in get_versions(cluster)["hosts_to_upgrade"],
                   "the old sessions to close")


def test_old_etcd_member_detects_its_rollback_after_the_upgrade(define_cluster, scratch_directory,
                                                                monkeypatch):
    cluster = define_cluster(etcd_members=3, slices=32)
    with monkeypatch.context() as patch:
        patch.setenv("SYMBLOCK_BINARY", str(NEW_BINARY))
        cluster.start()
    assert cluster.get_status()["cluster_version"] == get_versions(cluster)["cluster_version"] == 6
    roll_back_second_member(cluster, scratch_directory, restore_without_evidence)
    cluster.start_node("etcd-2")
    cluster.start_node("etcd-3")
    wait_until(lambda: is_second_member_waiting(cluster), "etcd-2 to wait for etcd-1")
