"""`symblock init`, and nodes that run from its bundles at separate loopback addresses."""

import contextlib
import os
import stat
import subprocess
import tempfile
import tomllib
from pathlib import Path

import nbd
import pytest

from deployment import SIZES, choose_loopback_network, read_all_files, read_cluster_file, run_init
from harness import Cluster, find_binary, wait_until
from harness.disk import Disk

MACHINES = ("--storage", "a=10.0.0.1", "b=10.0.0.2", "c=10.0.0.3")


@pytest.fixture
def deployment(tmp_path):
    """Its client commands use the client file that init writes."""
    return Cluster(tmp_path / "deployment")


def test_etcd_members_are_in_different_failure_domains(deployment):
    run_init(deployment, *SIZES, "--storage", "a=10.0.0.1@rack-1", "b=10.0.0.2@rack-1",
             "c=10.0.0.3@rack-2", "--controller", "d=fd00::4@rack-3")
    config = read_cluster_file(deployment)
    assert [member["name"] for member in config["etcd"]] == ["a-etcd", "c-etcd", "d-etcd"]
    assert {node["name"]: node["failure_domain"] for node in config["pool"]} == {
        "a-pool": "rack-1", "b-pool": "rack-1", "c-pool": "rack-2"}
    assert (deployment.directory / "bundles" / "d" / "units").read_text().split() == [
        "symblock-etcd@d.service", "symblock-controller@d.service"]
    for path in (deployment.directory, *deployment.directory.rglob("*")):
        assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path


def test_the_guide_writes_the_bootstrap_file_only_beside_an_etcd_member(deployment):
    run_init(deployment, *SIZES, *MACHINES, "d=10.0.0.4")
    guide = (Path(__file__).parents[2] / "docs" / "deployment.md").read_text()
    [command] = [line for line in guide.splitlines() if "BOOTSTRAP=" in line]
    for prefix in ("sudo ", "/etc/symblock/", "/run/"):
        command = command.replace(prefix, "")
    for machine, has_member in (("a", True), ("d", False)):
        bundle = deployment.directory / "bundles" / machine
        subprocess.run(command, shell=True, cwd=bundle, check=False)
        assert (bundle / "symblock-etcd-bootstrap").exists() == has_member


@pytest.mark.parametrize("key_file", ["secrets/cluster.key", "../cluster.key"])
def test_an_update_checks_etcd_changes_with_any_key_file(deployment, key_file):
    run_init(deployment, *SIZES, *MACHINES)
    directory = deployment.directory
    os.renames(directory / "cluster.key", directory / key_file)
    path = directory / "cluster.toml"
    path.write_text(path.read_text().replace("cluster.key", key_file))
    run_init(deployment, "--update")
    assert (directory / "bundles" / "a" / key_file.removeprefix("../")).exists()
    assert not (directory / "bundles" / "cluster.key").exists()
    path.write_text(path.read_text().replace("peer_port = 7601", "peer_port = 7602"))
    assert "delete its bundles" in run_init(deployment, "--update", expected_status=2).stderr


@pytest.mark.parametrize("length, expected_status", [(128, 0), (129, 1)])
def test_an_nbd_client_may_name_any_host(deployment, length, expected_status):
    run_init(deployment, *SIZES, *MACHINES)
    with open(deployment.directory / "cluster.toml", "a") as file:
        file.write(f'[[nbd_client]]\naddress = "127.0.0.9"\nhost = "{"h" * length}"\n')
    run_init(deployment, "--update", expected_status=expected_status)


def test_a_key_in_an_array_is_not_printed(deployment):
    run_init(deployment, *SIZES, *MACHINES)
    path = deployment.directory / "cluster.key"
    key = tomllib.loads(path.read_text())["key"]
    path.write_text(path.read_text().replace(f'"{key}"', f'["{key}"]'))
    message = run_init(deployment, "--update", expected_status=1).stderr
    assert "expected a string" in message and key[:16] not in message


def test_an_etcd_majority_in_one_failure_domain_is_reported(deployment):
    result = run_init(deployment, *SIZES, *MACHINES, "d=10.0.0.4@a",
                      "--etcd", "a=10.0.0.1", "b=10.0.0.2", "d=10.0.0.4")
    assert result.stderr.count("warning") == 1
    assert 'failure domain "a" has 2 of 3 etcd members' in result.stderr


def test_update_keeps_comments_and_the_key(deployment):
    run_init(deployment, *SIZES, *MACHINES)
    cluster_path = deployment.directory / "cluster.toml"
    edited_text = "# Row 4\n" + cluster_path.read_text().replace('"30s"', '"10s"')
    cluster_path.write_text(edited_text)
    key = (deployment.directory / "cluster.key").read_text()
    run_init(deployment, "--update", "--storage", "d=10.0.0.4", "--pool-capacity", "2G")
    assert cluster_path.read_text().startswith(edited_text)
    config = read_cluster_file(deployment)
    assert config["controller"][3]["cache_size"] == "64MiB"
    assert config["pool"][3]["capacity"] == "2GiB"
    for name in "abcd":
        bundle = deployment.directory / "bundles" / name
        assert (bundle / "cluster.toml").read_text() == cluster_path.read_text()
        assert (bundle / "cluster.key").read_text() == key


@pytest.mark.parametrize("edited_line, expected_endpoint", [
    ('metrics_listen = "127.0.0.1:7290"', "127.0.0.1:7290"),
    ('metrics_listen = "0.0.0.0:9100"', "0.0.0.0:9100"),
    ('metrics_listen = "10.0.0.3:7290"', "10.0.0.4:7290"), ("", None)])
def test_an_added_machine_inherits_metrics_listen(deployment, edited_line, expected_endpoint):
    run_init(deployment, *SIZES, *MACHINES)
    cluster_path = deployment.directory / "cluster.toml"
    head, _, tail = cluster_path.read_text().rpartition('metrics_listen = "127.0.0.1:7290"')
    cluster_path.write_text(head + edited_line + tail)
    run_init(deployment, "--update", "--storage", "d=10.0.0.4")
    assert read_cluster_file(deployment)["controller"][3].get("metrics_listen") == expected_endpoint


def test_an_added_controller_serves_nvme_if_the_last_one_does(deployment):
    run_init(deployment, *SIZES, *MACHINES, "--nvme")
    run_init(deployment, "--update", "--storage", "d=10.0.0.4")
    assert [node["nvme_listen"] for node in read_cluster_file(deployment)["controller"]] == [
        f"10.0.0.{number}:4420" for number in range(1, 5)]


@pytest.mark.parametrize("cache_size, slice_count", [("64G", 4096), ("96G", 8192), ("512G", 32768),
                                                     ("1T", 32768)])
def test_the_default_slice_count_follows_the_cache_size(deployment, cache_size, slice_count):
    run_init(deployment, "--cache-size", cache_size, "--pool-capacity", "10T", *MACHINES)
    assert read_cluster_file(deployment)["slices"] == slice_count


@pytest.mark.parametrize("arguments, replica_count", [
    ((), 2), (("--pool-replicas", 3), 3), (("--pool", "d=10.0.0.4"), 3),
    (("--pool", "d=10.0.0.4@a"), 2), (("--pool", "d=10.0.0.4", "--pool-replicas", 2), 2)])
def test_four_failure_domains_get_three_replicas(deployment, arguments, replica_count):
    run_init(deployment, *SIZES, *MACHINES, *arguments)
    assert read_cluster_file(deployment).get("pool_replicas", 2) == replica_count


def test_each_further_disk_gets_a_pool_node_on_its_machine(deployment):
    run_init(deployment, *SIZES, *MACHINES, "--pool-disk", "a=2G")
    run_init(deployment, "--update", "--pool-disk", "a=4G")
    assert [(node["name"], node["address"], node["failure_domain"], node["capacity"])
            for node in read_cluster_file(deployment)["pool"][3:]] == [
        ("a-disk2-pool", "10.0.0.1", "a", "2GiB"), ("a-disk3-pool", "10.0.0.1", "a", "4GiB")]
    bundles = deployment.directory / "bundles"
    assert sorted(path.name for path in bundles.iterdir()) == ["a", "b", "c"]
    assert "symblock-pool@a-disk3.service" in (bundles / "a" / "units").read_text().split()


@pytest.mark.parametrize("arguments, message", [
    ((*SIZES, *MACHINES, "--pool-disk", "d=2G"), "machine 'd' has no pool node"),
    ((*SIZES, *MACHINES, "10.0.0.4"), "machine '10.0.0.4': expected NAME=ADDRESS"),
    ((*SIZES, *MACHINES, "d=storage.example"), "address = storage.example"),
    ((*SIZES, *MACHINES, "d=10.0.0.3"), "'c-controller' already uses it at address 10.0.0.3"),
    ((*SIZES, *MACHINES, "a=10.0.0.4"), "name = a-controller: another entry"),
    ((*SIZES, *MACHINES, "../d=10.0.0.4"), "name = ../d-controller"),
    ((*SIZES, *MACHINES, "d=10.0.0.4@"), "failure_domain = ''"),
    ((*SIZES, *MACHINES, "d=10.0.0.4@rack-1", "e=10.0.0.5@Rack-1 "),
     'failure_domain = "Rack-1 ": it differs from "rack-1"'),
    ((*SIZES, *MACHINES, "--etcd", "a=10.0.0.9"), "two addresses, 10.0.0.1 and 10.0.0.9"),
    ((*SIZES, *MACHINES, "--controller", "d=10.0.0.4@x", "--pool", "d=10.0.0.4@y"),
     "two failure domains, 'x' and 'y'"),
    ((*SIZES, *MACHINES, "--controller", "d=fd00::4", "--pool", "e=FD00:0::4"),
     'more than one failure domain (d-controller in "d", e-pool in "e")'),
    ((*SIZES, *MACHINES, "--slices", 65536), "slices = 65536"),
    ((*SIZES, *MACHINES[:3]), "2 failure domains"),
    ((*SIZES[2:], *MACHINES), "--cache-size is required"),
    (("--cache-size", "1M", *SIZES[2:], *MACHINES), "cache_size = 1M"),
])
def test_invalid_arguments_write_nothing(deployment, arguments, message):
    assert message in run_init(deployment, *arguments, expected_status=2).stderr
    assert not deployment.directory.exists()


def test_refused_changes_leave_the_files_unchanged(deployment):
    assert "does not exist" in run_init(deployment, "--update", expected_status=1).stderr
    run_init(deployment, *SIZES, *MACHINES)
    files = read_all_files(deployment)
    for arguments, status, message in (
            ((*SIZES, *MACHINES), 1, "already exists"),
            (("--update", "--pool", "a=10.0.0.4"), 2, "name = a-pool"),
            (("--update", "--etcd", "d=10.0.0.4"), 2, "--etcd d"),
            (("--update", "--cache-size", "1G"), 2, "--cache-size"),
            (("--update", "--controller", "d=10.0.0.4", "--pool-shards", 2), 2, "--pool-shards"),
            (("--update", "--slices", 64), 2, "--slices 64")):
        assert message in run_init(deployment, *arguments, expected_status=status).stderr
        assert read_all_files(deployment) == files


def list_loopback_machines():
    network = choose_loopback_network()
    return [f"{name}={network}.{index}" for index, name in enumerate("abcd", 1)]


def test_commands_for_local_clusters_refuse_a_deployment(deployment):
    run_init(deployment, *SIZES, "--storage", *list_loopback_machines())
    files = read_all_files(deployment)
    for directory in (deployment.directory, deployment.directory / "bundles" / "a"):
        result = deployment.run_command("down", "--dir", directory, "--accept-data-loss",
                                        expected_status=1)
        assert "not those of a local cluster" in result.stderr
    assert read_all_files(deployment) == files


def start_node(stack, *arguments):
    stack.callback(stack.enter_context(subprocess.Popen([find_binary(), "run", *arguments])).kill)


def start_machine(stack, deployment, name, is_first_start):
    """Runs the bundle's units, with the data directories inside the bundle."""
    bundle = deployment.directory / "bundles" / name
    cluster_path = bundle / "local.toml"
    cluster_path.write_text((bundle / "cluster.toml").read_text().replace("/var/lib/symblock/", ""))
    for node in read_cluster_file(deployment)["controller"]:
        if node["name"] == f"{name}-controller":
            stack.callback(os.unlink, node["cache_path"])
    for unit in (bundle / "units").read_text().split():
        role = unit.removeprefix("symblock-").partition("@")[0]
        options = ["--bootstrap"] if role == "etcd" and is_first_start else []
        start_node(stack, role, "--cluster-file", cluster_path, f"{name}-{role}", *options)


def attach_host(stack, deployment):
    """Returns a disk that a new host's agent serves."""
    host_path = deployment.directory / "host.toml"
    socket_path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "nbd.sock")
    deployment.run_command("volume", "create", "disk", "other", "--size", "16M")
    deployment.run_command("host", "create", "database", "--output", host_path)
    deployment.run_command("host", "grant", "database", "disk")
    start_node(stack, "agent", "--config", host_path, "--socket", socket_path)
    wait_until(socket_path.exists, "the agent's socket")
    disk = Disk(f"nbd+unix:///disk?socket={socket_path}")
    with pytest.raises(nbd.Error):
        Disk(f"nbd+unix:///other?socket={socket_path}")
    return disk


def is_ready(deployment, node_count):
    if deployment.run_command("status", expected_status=None).returncode != 0:
        return False
    status = deployment.get_status()
    return (status["health"] == "ok" and len(status["pool_nodes"]) == node_count
            and sum(node["home_slices"] > 0 for node in status["controllers"]) == node_count)


def test_bundles_form_a_cluster_that_a_new_machine_joins(deployment):
    machines = list_loopback_machines()
    run_init(deployment, *SIZES, "--slices", 64, "--storage", *machines[:3])
    with contextlib.ExitStack() as stack:
        for name in "abc":
            start_machine(stack, deployment, name, is_first_start=True)
        wait_until(lambda: is_ready(deployment, 3), "3 machines to serve")
        disk = attach_host(stack, deployment)
        disk.write(data := os.urandom(disk.size))
        run_init(deployment, "--update", "--storage", machines[3])
        start_machine(stack, deployment, "d", is_first_start=False)
        wait_until(lambda: is_ready(deployment, 4), "4 machines to serve")
        assert disk.read(disk.size) == data
