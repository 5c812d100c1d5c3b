"""`cluster stop`, and machines that are shut down in turn after it."""

import fcntl
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness import find_binary, wait_until
from volume_data import LONG_FAILURE_TIMEOUT, assert_contents, create_filled_volume, open_disk


def test_a_confirmed_stop_succeeds_although_the_nodes_have_since_ended(start_cluster):
    cluster = start_cluster(controllers=2, failure_timeout=LONG_FAILURE_TIMEOUT)
    cluster.run_command("cluster", "stop")
    # The full pipe blocks the command's first progress line, which it prints after 1 s. The paused
    # pool node delays its status until it includes the stop.
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    with cluster.pause_node("pool-1"):
        with cluster.pause_node("controller-1"), cluster.pause_node("controller-2"):
            command = subprocess.Popen([find_binary(), "cluster", "stop"], stderr=write_descriptor,
                                       env=cluster.get_environment())
            os.close(write_descriptor)
            time.sleep(1.5)
        wait_until(lambda: "pipe_write" in Path(f"/proc/{command.pid}/wchan").read_text(),
                   "the command's first output", 10)
        time.sleep(2)  # The confirmation follows the status.
    cluster.kill_nodes(*cluster.get_node_names())
    with open(read_descriptor, "rb") as output:
        assert b"can be powered off" in output.read()
    assert command.wait() == 0


def stop_two_machines(cluster):
    cluster.run_command("cluster", "stop")
    for number in (1, 2):
        names = f"controller-{number}", f"pool-{number}"
        cluster.terminate_nodes(*names)
        for name in names:
            cluster.wait_for_state(name, "down")


def test_two_machines_start_without_the_one_that_was_shut_down_last(cluster):
    data = create_filled_volume(cluster, "disk")
    stop_two_machines(cluster)
    cluster.terminate_nodes("controller-3", "pool-3")
    for name in ("controller-1", "pool-1", "controller-2", "pool-2"):
        cluster.start_node(name)
    assert_contents(cluster, "disk", data)


def test_status_names_the_step_that_ends_the_wait_for_an_absent_pool_node(cluster):
    def wait_for_risk(pattern):
        return wait_until(lambda: [risk for risk in cluster.get_status()["risks"]
                                   if re.match(pattern, risk)], pattern)[0]

    data = create_filled_volume(cluster, "disk", policy="write-through")
    controller_names = cluster.get_node_names("controller")
    cluster.kill_nodes(*controller_names, *cluster.get_node_names("pool"))
    for name in controller_names:
        os.unlink(cluster.get_node(name).cache_path)
    for name in (*controller_names, "pool-1"):
        cluster.start_node(name)
    # The nodes are in the order in which they first joined.
    assert "gives up the data" in wait_for_risk(
        "Requests wait for the only copies: (pool-2, pool-3|pool-3, pool-2)")
    cluster.start_node("pool-2")
    risk = wait_for_risk("Requests wait for pool nodes that are down: pool-3.")
    assert "'symblock pool remove NODE --accept-data-loss'" in risk and "undetected" in risk
    cluster.run_command("pool", "remove", "pool-3", "--accept-data-loss")
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("is_attached", [False, True])
def test_the_last_machine_of_a_stopped_cluster_serves_reads(start_cluster, is_attached):
    cluster = start_cluster(pool_nodes=2)
    data = create_filled_volume(cluster, "disk")
    disk = open_disk(cluster, "disk") if is_attached else None
    cluster.run_command("cluster", "stop")
    cluster.terminate_nodes("controller-1", "pool-1")
    cluster.wait_for_state("pool-1", "down")
    assert (disk or open_disk(cluster, "disk")).read(len(data)) == data


def test_prepare_exit_stops_the_controllers_that_the_cluster_file_lacks(start_cluster):
    cluster = start_cluster(controllers=2)
    old_path = shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "old.toml")
    cluster.run_command("add", "--dir", cluster.directory, "controller", "--count", 2)
    cluster.wait_for_health()
    for name in ("controller-1", "controller-2"):
        cluster.terminate_nodes(name)
    cluster.run_command("etcd", "prepare-exit", "--cluster-file", old_path, "etcd-1")
    assert cluster.get_status()["is_stopping"]
