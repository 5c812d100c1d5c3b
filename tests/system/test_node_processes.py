"""The start and the exit of node processes."""

import shutil
import signal
import socket
import subprocess
import tomllib
from pathlib import Path

import pytest

from harness import find_binary, wait_until
from harness.cluster import has_exited
from volume_data import assert_contents, create_filled_volume, overwrite_volume


def run_node_until_error(cluster, name):
    return cluster.run_command("run", cluster.get_node(name).role, "--cluster-file",
                               cluster.directory / "cluster.toml", name, expected_status=1).stderr


@pytest.mark.parametrize("name, cause", [("controller-1", "locked by another process"),
                                         ("pool-1", "locked by another process"),
                                         ("etcd-1", "locked by another process"),
                                         ("agent", "Address already in use")])
def test_a_second_process_of_a_node_is_refused(cluster, name, cause):
    data = create_filled_volume(cluster, "disk")
    assert cause in run_node_until_error(cluster, name)
    assert cluster.get_status()["health"] == "ok"
    assert_contents(cluster, "disk", data)


def test_no_node_exits_at_sighup(cluster):
    data = create_filled_volume(cluster, "disk")
    processes = [cluster.find_process(name) for name in cluster.get_node_names()]
    processes += [child for process in processes for child in process.children()]
    for process in processes:
        process.send_signal(signal.SIGHUP)
    for name in ("controller-1", "pool-1", "agent"):
        log_path = Path(cluster.get_node(name).log_path)
        wait_until(lambda: "ignoring SIGHUP" in log_path.read_text(), f"the warning of {name}")
    cluster.create_volume("other", "1M")
    assert_contents(cluster, "disk", data)
    assert not any(map(has_exited, processes))


def test_a_shard_port_in_use_is_an_error(cluster):
    create_filled_volume(cluster, "disk")
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())["controller"][0]
    [guard] = cluster.find_process(config["name"]).children()
    cluster.kill_nodes(config["name"])
    wait_until(lambda: has_exited(guard), "the exit of the crash guard")
    with socket.create_server((config["address"], config["port"] + 1)):
        message = run_node_until_error(cluster, config["name"])
    assert f"{config['port'] + 1}: Address already in use" in message
    cluster.start_node(config["name"])
    assert_contents(cluster, "disk", overwrite_volume(cluster, "disk"), config["name"])


def test_a_changed_shard_count_is_refused_and_keeps_the_data(cluster):
    data = create_filled_volume(cluster, "disk")
    cluster.kill_nodes(*cluster.get_node_names())
    path = cluster.directory / "cluster.toml"
    original_text = path.read_text()
    # The first [[pool]] gets a second shard, on a loopback address of its own.
    head, marker, tail = original_text.partition("[[pool]]")
    tail = tail.replace("shards = 1", "shards = 2", 1).replace("127.0.0.1", "127.0.0.2", 1)
    path.write_text(head + marker + tail)
    assert "shards = 1, but the cluster file has" in run_node_until_error(cluster, "pool-1")
    path.write_text(original_text)
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("is_path_default", [True, False])
def test_a_pool_node_refuses_to_join_without_its_disk(cluster, is_path_default):
    data = create_filled_volume(cluster, "disk")
    names = cluster.get_node_names("pool")
    cluster.stop()

    def get_id_path(name):
        return cluster.directory / (f"{name}.id" if is_path_default else f"{name}.other")

    def get_arguments(name):
        options = [] if is_path_default else ["--storage-id-file", get_id_path(name)]
        return ("run", "pool", "--cluster-file", cluster.directory / "cluster.toml", name, *options)

    def run_until_listening(name):
        with subprocess.Popen([find_binary(), *get_arguments(name)], stderr=subprocess.PIPE,
                              text=True) as process:
            is_listening = any("listens at" in line for line in process.stderr)
            process.kill()
        assert is_listening

    for name in names:
        run_until_listening(name)
        data_directory = Path(cluster.get_node(name).data_dir)
        disk_directory = data_directory.rename(cluster.directory / "unmounted")
        # The second start finds the files that the first one has left in the mount point.
        for _ in range(2):
            result = cluster.run_command(*get_arguments(name), expected_status=1)
            assert "mount its disk" in result.stderr and get_id_path(name).name in result.stderr
        shutil.rmtree(data_directory)
        disk_directory.rename(data_directory)
        run_until_listening(name)
    cluster.erase_storage(names[0])
    get_id_path(names[0]).unlink(missing_ok=True)
    run_until_listening(names[0])
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_pool_node_that_cannot_record_its_storage_id_does_not_start(cluster):
    cluster.kill_nodes("pool-1")
    result = cluster.run_command(
        "run", "pool", "--cluster-file", cluster.directory / "cluster.toml", "pool-1",
        "--storage-id-file", cluster.directory / "missing" / "id", expected_status=1)
    assert "pass --storage-id-file with a writable path" in result.stderr
