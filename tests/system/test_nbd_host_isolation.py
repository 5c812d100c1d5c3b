"""One host's requests, however long they take, do not stop the NBD clients of another."""

import os
import signal
import struct
import subprocess

import nbd
import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import run_agent
from test_access_control import connect_nbd
from volume_data import BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, create_filled_volume

BLOCK = b"x" * BLOCK_SIZE


def test_unfinished_writes_of_one_host_leave_memory_for_another(cluster):
    names = [f"slow-{index}" for index in range(16)]
    cluster.run_command("volume", "create", *names, "disk", "--size", 32 * MIB)
    cluster.create_host("host-1", *names)
    cluster.create_host("host-2", "disk")
    cluster.stop()
    with (cluster.directory / "cluster.toml").open("a") as file:
        for number in (1, 2):
            file.write(f"[[nbd_client]]\naddress = '127.0.1.{number}'\nhost = 'host-{number}'\n")
    cluster.start()

    writers = [connect_nbd(cluster, "controller-1", "127.0.1.1", name) for name in names]
    for writer in writers:
        os.write(writer.aio_get_fd(), struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 32 * MIB))
    reader = connect_nbd(cluster, "controller-1", "127.0.1.2", "disk")
    cookie = reader.aio_pread(nbd.Buffer(MIB), 0)
    wait_until(lambda: reader.poll(100) >= 0 and reader.aio_command_completed(cookie), "the read")
    # The read did not have to wait for the stall timeout.
    log_path = cluster.directory / cluster.get_node("controller-1").log_path
    assert "stalled with memory" not in log_path.read_text()
    assert all(writer.poll(0) == 0 for writer in writers)


def test_waiting_write_of_a_closed_session_delays_only_its_own_volume_and_host(start_cluster):
    cluster = start_cluster(pool_nodes=2, destage_age=LONG_DESTAGE_AGE, failure_timeout="10s")
    data = {name: create_filled_volume(cluster, name, MIB) for name in ("log", "data", "other")}
    first_path = cluster.create_host("first", "log", "data")
    second_path = cluster.create_host("second", "other")
    with run_agent(first_path) as get_uri:
        old_disks = [Disk(get_uri(name)) for name in ("log", "data")]
        old_disks[0].write(BLOCK)
        cluster.send_signal("pool-2", signal.SIGSTOP)
        buffer = nbd.Buffer.from_bytearray(bytearray(BLOCK_SIZE))
        cookie = old_disks[0].handle.aio_pwrite(buffer, 0, flags=nbd.CMD_FLAG_FUA)
        assert not old_disks[0].poll_request(cookie, 1)
        cluster.kill_nodes("pool-2")

    with run_agent(first_path) as get_first_uri, run_agent(second_path) as get_second_uri:
        log_disk = Disk(get_first_uri("log"))
        cookie = log_disk.submit_write(BLOCK, 0)
        for get_uri, name in ((get_first_uri, "data"), (get_second_uri, "other")):
            disk = Disk(get_uri(name))
            disk.write(BLOCK)
            assert disk.read(MIB) == BLOCK + data[name][BLOCK_SIZE:]
        cluster.run_command("host", "fence", "second")
        cluster.start_node("pool-2")
        log_disk.wait_for_request(cookie)
        assert log_disk.read(BLOCK_SIZE) == BLOCK


@pytest.fixture
def partly_offline_cluster(start_cluster):
    """Returns the cluster, a host's client file, and the data of its volume, which is online."""
    cluster = start_cluster(controllers=4, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk", MIB)
    create_filled_volume(cluster, "wide", 64 * MIB)
    config_path = cluster.create_host("host", "disk")
    cluster.run_command("balancer", "pause")
    cluster.wait_for_health()
    location = cluster.locate_offset("disk", 0)
    with cluster.pause_node("etcd-1"):
        cluster.kill_nodes(*{*cluster.get_node_names("controller")}
                           - {location["home"], *location["mirrors"]})
    return cluster, config_path, data


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a fence waits for every slice, which may hold a write of its host")
def test_fence_of_an_unrelated_host_returns_while_slices_are_offline(partly_offline_cluster):
    cluster, _, _ = partly_offline_cluster
    result = cluster.run_command("host", "fence", "host", expected_status=None)
    if result.returncode != 0:
        assert "the request within" in result.stderr
        pytest.fail(result.stderr)


def test_agent_that_starts_while_other_slices_are_offline_serves_writes(partly_offline_cluster):
    cluster, config_path, _ = partly_offline_cluster
    with run_agent(config_path) as get_uri:
        disk = Disk(get_uri("disk"))
        assert disk.poll_request(disk.submit_write(BLOCK, 0), 5)


def test_deletion_that_times_out_leaves_no_seal(partly_offline_cluster):
    cluster, config_path, _ = partly_offline_cluster
    for name in (f"empty-{index}" for index in range(20)):
        cluster.create_volume(name, MIB)
        if cluster.locate_offset(name, 0)["home"] == cluster.locate_offset("disk", 0)["home"]:
            break
    cluster.run_command("host", "grant", "host", name)
    result = cluster.run_command("volume", "delete", name, expected_status=1)
    assert "--accept-data-loss" not in result.stderr
    with run_agent(config_path) as get_uri:
        assert Disk(get_uri(name)).read(BLOCK_SIZE) == bytes(BLOCK_SIZE)


def test_agent_that_starts_while_other_slices_are_offline_serves_reads(partly_offline_cluster):
    _, config_path, data = partly_offline_cluster
    with run_agent(config_path) as get_uri:
        assert Disk(get_uri("disk")).read(MIB) == data


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired,
                   reason="a handshake must record its attachment in etcd")
def test_agent_that_starts_without_etcd_serves_reads(cluster):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    cluster.kill_nodes("etcd-1")
    with run_agent(config_path) as get_uri:
        subprocess.run(["qemu-io", "--read-only", "--format=raw", "--cmd", "read 0 4k",
                        get_uri("disk")], check=True, timeout=5)
