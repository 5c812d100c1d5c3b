"""`symblock up`, `start` and `down`."""

import concurrent.futures
import contextlib
import errno
import fcntl
import json
import os
import random
import signal
import socket
import subprocess
import urllib.parse
from pathlib import Path

import nbd
import psutil
import pytest
import seccomp

from harness import find_binary, wait_until
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, TOOL_TIMEOUT_SECONDS, assert_contents,
                         create_filled_volume, open_disk)


def find_processes(cluster):
    return [process for process in psutil.process_iter(["cwd"])
            if process.info["cwd"] == str(cluster.directory)]


def assert_stopped(cluster):
    assert find_processes(cluster) == []
    assert not any(os.path.exists(node.cache_path) for node in cluster.get_nodes("controller"))


def run_up(cluster, *options, expected_status=0):
    return cluster.run_command("up", "--dir", cluster.directory, "--detach", *options,
                               expected_status=expected_status)


def test_up_writes_the_node_list_and_restarts_with_the_same_settings(start_cluster):
    cluster = start_cluster(controllers=2, shards=2, etcd_members=None)
    entries = json.loads((cluster.directory / "nodes.json").read_text())
    assert {entry["name"]: entry.keys() - {"name", "role", "pid", "log_path"}
            for entry in entries} == {
        **{f"controller-{number}": {"nbd_uri", "cache_path", "metrics_uri"} for number in (1, 2)},
        **{f"pool-{number}": {"data_dir", "metrics_uri"} for number in (1, 2, 3)},
        **{f"etcd-{number}": {"data_dir"} for number in (1, 2, 3)},
        "agent": {"nbd_uri", "metrics_uri", "vhost_user_directory"},
        "api": {"api_uri", "ca_path"}}
    assert all(map(cluster.find_process, cluster.get_node_names()))
    data = create_filled_volume(cluster, "disk")

    for _ in range(2):
        cluster.stop()
        assert_stopped(cluster)
    error = run_up(cluster, "--controllers=5", expected_status=1).stderr
    assert "--controllers 5" in error and "has 2" in error
    run_up(cluster)
    status = cluster.get_status()
    assert status["health"] == "ok"
    assert [node["shards"] for node in status["controllers"]] == [2, 2]
    assert_contents(cluster, "disk", data)


def test_down_destages_caches_whose_files_were_deleted(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    for node in cluster.get_nodes("controller"):
        os.unlink(node.cache_path)
    cluster.stop()
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_up_refuses_a_directory_that_is_not_utf8(define_cluster):
    cluster = define_cluster()
    directory = cluster.directory / os.fsdecode(b"\xff")
    result = cluster.run_command("up", "--dir", directory, "--detach", expected_status=1)
    assert "is not valid UTF-8" in result.stderr and not directory.exists()


def test_up_and_start_run_only_stopped_nodes(cluster):
    nodes = cluster.get_nodes()
    for name, cause in [("pool-1", "already running"), ("pool-9", "pool-9")]:
        result = cluster.run_command("start", "--dir", cluster.directory, name, expected_status=1)
        assert cause in result.stderr
    cluster.send_signal("agent", signal.SIGKILL)
    cluster.start_node("agent")
    cluster.send_signal("pool-2", signal.SIGKILL)
    cluster.start()
    assert [node.name for node in cluster.get_nodes() if node not in nodes] == ["pool-2", "agent"]
    assert_contents(cluster, "disk", create_filled_volume(cluster, "disk"))


def test_clusters_start_side_by_side(define_cluster):
    clusters = [define_cluster(controllers=2, pool_nodes=2) for _ in range(3)]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda cluster: cluster.start(), clusters))
    contents = [create_filled_volume(cluster, "disk") for cluster in clusters]
    for cluster, data in zip(clusters, contents):
        assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_a_foreground_cluster_destages_on_a_signal(define_cluster, signal_number):
    cluster = define_cluster(destage_age=LONG_DESTAGE_AGE)
    command = [find_binary(), "up", "--dir", cluster.directory, *cluster.options.format_arguments()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            assert "Health: ok" in launcher.stdout.readline()
            data = create_filled_volume(cluster, "disk")
        finally:
            launcher.send_signal(signal_number)
        assert launcher.wait(TOOL_TIMEOUT_SECONDS) == 0
    assert_stopped(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("inject_fault", [
    lambda cluster: cluster.destroy_nodes("controller-2"),
    lambda cluster: cluster.send_signal("controller-2", signal.SIGSTOP),
    lambda cluster: cluster.kill_nodes(*cluster.get_node_names()),
], ids=["lost-controller", "paused-controller", "all-killed"])
def test_down_destages_after_a_fault(start_cluster, inject_fault):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    inject_fault(cluster)
    cluster.stop()
    assert_stopped(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_down_keeps_the_writes_of_a_running_host(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    expected = bytearray(create_filled_volume(cluster, "disk"))
    disk = open_disk(cluster, "disk")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        stop = executor.submit(cluster.stop)
        with pytest.raises(nbd.Error):
            while not (stop.done() and stop.exception()):
                offset = random.randrange(0, disk.size, BLOCK_SIZE)
                disk.write(block := os.urandom(BLOCK_SIZE), offset)
                expected[offset:offset + BLOCK_SIZE] = block
        stop.result()
    cluster.start()
    # The last write had no reply, so it may or may not have taken effect.
    if open_disk(cluster, "disk").read(BLOCK_SIZE, offset) == block:
        expected[offset:offset + BLOCK_SIZE] = block
    assert_contents(cluster, "disk", expected)


def occupy_nbd_port(cluster, node_name):
    uri = urllib.parse.urlparse(cluster.get_node(node_name).nbd_uri)

    def create_listener():
        with contextlib.suppress(OSError):
            return socket.create_server((uri.hostname, uri.port))

    return wait_until(create_listener, f"port {uri.port} to be free")


def test_down_keeps_the_caches_if_it_cannot_destage(start_cluster):
    """Two controllers have all the dirty data, and their NBD ports are taken."""
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.kill_nodes("controller-1", "controller-2")
    with occupy_nbd_port(cluster, "controller-1"), occupy_nbd_port(cluster, "controller-2"):
        result = cluster.run_command("down", "--dir", cluster.directory, expected_status=1)
    assert "in use" in result.stderr and "--accept-data-loss" in result.stderr
    cluster.start()
    assert_contents(cluster, "disk", data)
    cluster.run_command("down", "--dir", cluster.directory, "--accept-data-loss")
    assert_stopped(cluster)


def test_down_stops_a_node_that_was_added_while_it_waited_for_the_lock(cluster):
    lock_path = cluster.directory / "cluster.lock"
    with lock_path.open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        down = psutil.Popen([find_binary(), "down", "--dir", cluster.directory])
        wait_until(lambda: str(lock_path) in (file.path for file in down.open_files()),
                   "`down` to open the lock file")
        down.suspend()
        wait_until(lambda: down.status() == psutil.STATUS_STOPPED, "`down` to be paused")
    try:
        cluster.run_command("add", "--dir", cluster.directory, "controller")
    finally:
        down.resume()
    assert down.wait(TOOL_TIMEOUT_SECONDS) == 0
    assert_stopped(cluster)


def test_down_does_not_signal_a_reused_pid(cluster):
    cluster.kill_nodes("agent")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        (cluster.directory / "run" / "agent.pid").write_text(f"{other_process.pid}\n")
        cluster.stop()
    assert other_process.returncode == 0


def test_cluster_stop_allows_a_power_loss(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.run_command("cluster", "stop")
    cluster.run_command("cluster", "resume")
    cluster.wait_for_health()
    cluster.run_command("cluster", "stop")
    data = os.urandom(BLOCK_SIZE) + data[BLOCK_SIZE:]
    open_disk(cluster, "disk").write(data[:BLOCK_SIZE])
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    assert cluster.get_status()["health"] == "ok"
    assert_contents(cluster, "disk", data)


def test_a_failed_restart_reports_the_error_and_keeps_the_data(cluster):
    data = create_filled_volume(cluster, "disk")
    cluster.stop()
    cache_path = Path(cluster.get_node("controller-2").cache_path)
    cache_path.symlink_to(cluster.directory / "missing" / "cache")
    error = run_up(cluster, expected_status=1).stderr
    assert "controller-2" in error and str(cache_path) in error
    assert_stopped(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_too_little_shared_memory_is_an_error(define_cluster):
    cluster = define_cluster()
    error = run_up(cluster, "--cache-size=10T", expected_status=1).stderr
    assert "shared memory" in error and "80 TiB" in error
    assert find_processes(cluster) == []
    cluster.start()


def disable_io_uring():
    rules = seccomp.SyscallFilter(seccomp.ALLOW)
    rules.add_rule(seccomp.ERRNO(errno.ENOSYS), "io_uring_setup")
    rules.load()


def test_missing_io_uring_is_an_error(define_cluster):
    cluster = define_cluster()
    result = subprocess.run([find_binary(), "up", "--dir", cluster.directory, "--detach"],
                            preexec_fn=disable_io_uring, capture_output=True, text=True,
                            timeout=TOOL_TIMEOUT_SECONDS)
    assert result.returncode == 1 and "io_uring" in result.stderr
    assert find_processes(cluster) == []
    cluster.start()


def forbid_congestion_control_changes():
    """Has the effect of a net.ipv4.tcp_allowed_congestion_control without reno."""
    rules = seccomp.SyscallFilter(seccomp.ALLOW)
    rules.add_rule(seccomp.ERRNO(errno.EPERM), "setsockopt",
                   seccomp.Arg(1, seccomp.EQ, socket.IPPROTO_TCP),
                   seccomp.Arg(2, seccomp.EQ, socket.TCP_CONGESTION))
    rules.load()


def test_a_restricted_congestion_control_is_no_error(cluster):
    data = create_filled_volume(cluster, "disk", BLOCK_SIZE)
    cluster.kill_nodes("controller-1")
    subprocess.run([find_binary(), "start", "--dir", cluster.directory, "controller-1"],
                   preexec_fn=forbid_congestion_control_changes, check=True,
                   timeout=TOOL_TIMEOUT_SECONDS)
    assert_contents(cluster, "disk", data, "controller-1")


def test_the_default_shard_count_fits_a_small_cache(start_cluster):
    cluster = start_cluster(controllers=2, shards=None, cache_size="32M")
    assert cluster.get_node_status("controller-1")["shards"] == 1
