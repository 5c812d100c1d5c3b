"""Nodes as the first process of a PID namespace, and under the limits of a cgroup."""

import contextlib
import os
import signal
import subprocess
import tomllib
from pathlib import Path

import psutil
import pytest

from harness import find_binary, wait_until
from harness.cluster import has_exited
from harness.etcd import wait_for_etcd_member
from volume_data import LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume, run_tool


def get_run_command(cluster, name):
    return [find_binary(), "run", cluster.get_node(name).role, "--cluster-file",
            cluster.directory / "cluster.toml", name]


def stop_node(cluster, name):
    children = cluster.find_process(name).children()
    cluster.kill_nodes(name)
    wait_until(lambda: all(map(has_exited, children)), f"the exit of the children of {name}")


@contextlib.contextmanager
def run_as_init_process(cluster, name):
    """Yields the namespace's launcher, its first process, and the process that serves."""
    with subprocess.Popen(["unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc",
                           *get_run_command(cluster, name)]) as launcher:
        try:
            [init_process] = wait_until(psutil.Process(launcher.pid).children, "the first process")
            node_process = wait_until(init_process.children, "the node's process")[0]
            yield launcher, init_process, node_process
        finally:
            launcher.kill()


def test_an_etcd_member_can_be_paused_from_inside_its_namespace(start_cluster):
    cluster = start_cluster(etcd_members=3)
    stop_node(cluster, "etcd-1")
    with run_as_init_process(cluster, "etcd-1") as (_launcher, init_process, member):
        wait_until(lambda: member.name() == "etcd", "the start of etcd")
        wait_for_etcd_member(cluster.directory, "etcd-1")
        # As its watchdog does.
        run_tool("nsenter", "--target", str(init_process.pid), "--pid", "--mount", "--user",
                 "--preserve-credentials",
                 "sh", "-c", 'grep -qx etcd /proc/2/comm && kill -STOP 2')
        wait_until(lambda: member.status() == psutil.STATUS_STOPPED, "the pause")


def test_sigterm_to_the_first_process_drains_a_controller(cluster):
    data = create_filled_volume(cluster, "disk")
    stop_node(cluster, "controller-1")
    cluster.wait_for_state("controller-1", "down")
    with run_as_init_process(cluster, "controller-1") as (launcher, init_process, _node):
        cluster.wait_for_state("controller-1", "up")
        init_process.terminate()
        assert launcher.wait(60) == 0
    assert_contents(cluster, "disk", data)


def test_the_crash_guard_marks_the_cache_before_the_namespace_ends(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    stop_node(cluster, "controller-1")
    cluster.wait_for_state("controller-1", "down")
    with run_as_init_process(cluster, "controller-1") as (launcher, _init_process, node):
        cluster.wait_for_state("controller-1", "up")
        cluster.wait_for_health()
        data = create_filled_volume(cluster, "disk")
        node.suspend()
        cluster.destroy_nodes("controller-2")
        node.kill()
        assert launcher.wait(60) == 128 + signal.SIGKILL
    # Only a final mark keeps a modified file trusted.
    os.utime(cluster.get_node("controller-1").cache_path)
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("used_size, page_cache_size, available_text", [
    (0, 0, "48"), (40 * MIB, 24 * MIB, "32"), (60 * MIB, 0, "0")])
def test_a_cache_above_the_cgroups_limit_is_refused(cluster, tmp_path, used_size, page_cache_size,
                                                    available_text):
    stop_node(cluster, "controller-1")
    cache_path = Path(cluster.get_node("controller-1").cache_path)
    cache_path.unlink()
    cgroup_directory = tmp_path / "cgroup"
    cgroup_directory.mkdir()
    (cgroup_directory / "memory.max").write_text(f"{48 * MIB}\n")
    (cgroup_directory / "memory.current").write_text(f"{used_size}\n")
    (cgroup_directory / "memory.stat").write_text(
        f"shmem {used_size}\ninactive_file {page_cache_size}\nactive_file 0\n")
    result = subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-c",
         'mount --bind "$0" /sys/fs/cgroup && exec "$@"',
         cgroup_directory, *get_run_command(cluster, "controller-1")],
        capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and f"the cgroup leave {available_text}" in result.stderr
    assert not cache_path.exists()


def test_an_interrupted_allocation_does_not_block_a_smaller_cache(cluster):
    data = create_filled_volume(cluster, "disk")
    stop_node(cluster, "controller-1")
    config = tomllib.loads((cluster.directory / "cluster.toml").read_text())["controller"][0]
    for size in (0, 128 * MIB):
        os.truncate(config["cache_path"], size)
    cluster.start()
    cluster.wait_for_health()
    assert os.path.getsize(config["cache_path"]) == 64 * MIB
    assert_contents(cluster, "disk", data, "controller-1")
