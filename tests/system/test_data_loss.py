"""Policies, dirty marks, and what a loss of caches means for volumes and their hosts."""

import contextlib
import errno
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from fault_campaign.load import LoadOptions
from harness import wait_until
from harness.disk import Disk
from host_agent import read_agent_log, run_agent
from library_host import Host, expect_error
from verified_load import LOAD_FAILURE_TIMEOUT, run_verified_loads
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, assert_read_fails,
                         create_filled_volume, get_dirty_mark, open_disk, run_tool)


def lose_all_caches(cluster):
    names = cluster.get_node_names("controller")
    # Without etcd, no controller can mark its slices clean between the kills.
    cluster.kill_nodes(*cluster.get_node_names("etcd"))
    cluster.destroy_nodes(*names)
    cluster.start()


def list_lost_volumes(cluster):
    return [volume["name"] for volume in cluster.run_query("recover")["volumes"]
            if volume["has_lost_data"]]


def test_idle_volumes_stay_online_through_the_loss_of_all_caches(start_cluster):
    cluster = start_cluster(destage_age="2s")
    cluster.create_volume("unwritten", 4 * MIB)
    data = create_filled_volume(cluster, "idle", 4 * MIB, "battery-backed")
    disk = open_disk(cluster, "idle")
    wait_until(lambda: get_dirty_mark(cluster, "idle") == "clear", "the mark to be cleared")
    lose_all_caches(cluster)
    cluster.wait_for_health()
    assert disk.read(4 * MIB) == data
    assert_contents(cluster, "unwritten", bytes(4 * MIB))


def test_recover_names_and_accepts_exactly_the_written_volumes(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    cluster.create_volume("unwritten", 4 * MIB)
    create_filled_volume(cluster, "back", 4 * MIB)
    create_filled_volume(cluster, "battery", 4 * MIB, "battery-backed")
    data = create_filled_volume(cluster, "changed", 4 * MIB)
    cluster.run_command("volume", "set", "changed", "--policy", "write-through")
    intact_disk = open_disk(cluster, "changed")
    lose_all_caches(cluster)

    assert list_lost_volumes(cluster) == ["back", "battery"]
    result = cluster.run_command("volume", "set", "back", "--policy", "write-through",
                                 expected_status=1)
    assert "has lost earlier writes" in result.stderr
    assert_read_fails(cluster, "back")
    cluster.run_command("recover", "back", "--all", "--accept-data-loss", expected_status=2)
    assert "back, battery." in cluster.run_command("recover", "--all", "--accept-data-loss").stdout
    cluster.wait_for_health()
    assert intact_disk.read(4 * MIB) == data
    wait_until(lambda: get_dirty_mark(cluster, "back") == "clear", "the mark to be cleared")


def test_recover_waits_for_controllers_that_are_still_starting(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE, failure_timeout="10s")
    create_filled_volume(cluster, "disk", 4 * MIB)
    first_name, *other_names = cluster.get_node_names("controller")
    # Like machines that still boot, these refuse no connection, so the map lists them as up.
    for name in other_names:
        cluster.send_signal(name, signal.SIGSTOP)
    cluster.destroy_nodes(first_name)
    cluster.start_node(first_name)
    with ThreadPoolExecutor() as executor:
        recovery = executor.submit(cluster.run_command, "recover", "--all", "--accept-data-loss")
        with pytest.raises(TimeoutError):
            recovery.result(timeout=3)
        with cluster.pause_node("etcd-1"):
            cluster.destroy_nodes(*other_names)
        for name in other_names:
            cluster.start_node(name)
        assert "Accepted the loss in disk" in recovery.result().stdout
    cluster.wait_for_health()


@pytest.mark.parametrize("detachment", ["disconnect", "crash"])
def test_recover_refuses_until_an_attached_host_has_gone(start_cluster, detachment):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    disk = open_disk(cluster, "disk")
    lose_all_caches(cluster)
    [volume] = cluster.run_query("recover")["volumes"]
    [host_name] = volume["attached_hosts"]
    result = cluster.run_command("recover", "--all", "--accept-data-loss", expected_status=1)
    assert f"volume 'disk': {host_name}" in result.stderr
    assert list_lost_volumes(cluster) == ["disk"]

    if detachment == "crash":
        cluster.kill_nodes("agent")
    else:
        disk.handle.shutdown()
    cluster.run_command("recover", "--all", "--accept-data-loss")
    cluster.start()
    if detachment == "crash":
        with pytest.raises(nbd.Error, match="policy"):
            open_disk(cluster, "disk")
        cluster.run_command("volume", "detach", "disk")
    assert len(open_disk(cluster, "disk").read(4 * MIB)) == 4 * MIB


def test_recover_all_skips_only_the_attached_volumes(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    for name in ("attached", "detached"):
        create_filled_volume(cluster, name, 4 * MIB)
    disk = open_disk(cluster, "attached")
    lose_all_caches(cluster)
    cluster.run_command("recover", "attached", "detached", "--accept-data-loss", expected_status=1)
    assert list_lost_volumes(cluster) == ["attached", "detached"]

    result = cluster.run_command("recover", "--all", "--accept-data-loss", "--json",
                                 expected_status=1)
    report = json.loads(result.stdout)
    assert (report["accepted"], report["accepted_volumes"]) == (False, ["detached"])
    assert report["error"]["options"] == ["--ignore-attached"] and report["marks"] == []
    assert "volume 'attached': agent" in result.stderr and "'detached'" not in result.stderr
    assert list_lost_volumes(cluster) == ["attached"]
    assert len(open_disk(cluster, "detached").read(4 * MIB)) == 4 * MIB

    disk.handle.shutdown()
    report = cluster.run_query("recover", "--all", "--accept-data-loss")
    assert (report["accepted"], report["accepted_volumes"]) == (True, ["attached"])
    cluster.wait_for_health()


@contextlib.contextmanager
def recover_after_a_reconnection(start_cluster):
    """Yields the cluster and the export's URI, after this process's clean disconnection."""
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    config_path = cluster.create_host("host", "disk")
    with run_agent(config_path) as get_uri:
        disk = Disk(get_uri("disk"))
    lose_all_caches(cluster)
    wait_until(lambda: cluster.get_status()["slices"]["without_home"] == 0, "every slice's home")
    with run_agent(config_path) as get_uri:
        disk = Disk(get_uri("disk"))
        result = cluster.run_command("recover", "--all", "--accept-data-loss", expected_status=1)
        assert "volume 'disk': host" in result.stderr
        disk.handle.shutdown()
        cluster.run_command("recover", "--all", "--accept-data-loss")
        yield cluster, get_uri("disk")


def test_recover_refuses_while_a_process_that_has_reconnected_is_attached(start_cluster):
    with recover_after_a_reconnection(start_cluster) as (cluster, uri):
        # The first connection may have been another client's in this process.
        with pytest.raises(nbd.Error, match="policy"):
            Disk(uri)
        cluster.run_command("volume", "detach", "disk")
        Disk(uri).read(BLOCK_SIZE)


def test_client_that_has_reconnected_and_disconnected_connects_by_a_pinned_name(start_cluster):
    with recover_after_a_reconnection(start_cluster) as (cluster, uri):
        pinned_name = cluster.run_query("volume", "attach", "disk")["export_name"]
        assert len(Disk(uri.replace("///disk", f"///{pinned_name}")).read(MIB)) == MIB


def test_process_whose_agent_was_down_cannot_reconnect_after_a_recovery(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    config_path = cluster.create_host("host", "disk")
    with run_agent(config_path) as get_uri:
        disk = Disk(get_uri("disk"))
        disk.write(b"x" * BLOCK_SIZE)
    lose_all_caches(cluster)
    cluster.run_command("recover", "--all", "--accept-data-loss")
    with run_agent(config_path) as get_uri:
        for _ in range(2):
            with pytest.raises(nbd.Error, match="policy"):
                Disk(get_uri("disk"))
            pinned_uri = get_uri(cluster.run_query("volume", "attach", "disk")["export_name"])
            run_tool("qemu-io", "--format=raw", "--cmd", "write 64k 4k", pinned_uri)
        wait_until(lambda: "before an accepted loss" in read_agent_log(config_path), "the log line")
        cluster.run_command("volume", "detach", "disk")
        assert Disk(get_uri("disk")).read(BLOCK_SIZE) != b"x" * BLOCK_SIZE


def test_tcp_client_that_was_connected_during_a_recovery_cannot_reconnect(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    disks = [open_disk(cluster, "disk", "controller-1")]
    lose_all_caches(cluster)
    wait_until(lambda: cluster.get_status()["slices"]["without_home"] == 0, "every slice's home")
    disks.append(open_disk(cluster, "disk", "controller-1"))
    result = cluster.run_command("recover", "--all", "--accept-data-loss", expected_status=1)
    assert "volume 'disk': controller-1" in result.stderr
    cluster.run_command("recover", "--all", "--accept-data-loss", "--ignore-attached")
    cluster.kill_nodes("controller-1")
    cluster.wait_for_state("controller-1", "down")
    with pytest.raises(nbd.Error, match="policy"):
        open_disk(cluster, "disk", "controller-2")
    cluster.run_command("volume", "detach", "disk")
    open_disk(cluster, "disk", "controller-2").read(BLOCK_SIZE)


def test_connections_and_handles_from_before_a_loss_get_errors(start_cluster, library):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    config_path = cluster.create_host("database", "disk")
    host = Host(library, config_path)
    handle = open_disk(cluster, "disk").handle
    lose_all_caches(cluster)
    wait_until(lambda: "database" in cluster.run_query("recover")["volumes"][0]["attached_hosts"],
               "the library to report its volume")
    result = cluster.run_command("recover", "disk", "--accept-data-loss", "--ignore-attached")
    assert "database" in result.stdout

    block = b"x" * BLOCK_SIZE
    for send_request in (handle.flush, lambda: handle.pread(BLOCK_SIZE, 0),
                         lambda: handle.pwrite(block, 0)):
        with pytest.raises(nbd.Error) as raised:
            send_request()
        assert raised.value.errnum == errno.EIO
    for send_request in (host.flush, lambda: host.read(0, BLOCK_SIZE),
                         lambda: host.write(0, block)):
        with expect_error(errno.EIO, "opened before a loss"):
            send_request()
    host.close()
    with pytest.raises(nbd.Error, match="policy"):
        open_disk(cluster, "disk")
    handle.shutdown()

    host = Host(library, config_path)
    assert host.read(0, BLOCK_SIZE) != block
    host.write(0, block)
    host.flush()
    host.close()
    assert open_disk(cluster, "disk").read(BLOCK_SIZE) == block


def test_policies_change_under_load(start_cluster):
    cluster = start_cluster(failure_timeout=LOAD_FAILURE_TIMEOUT)
    loads = [LoadOptions("vireo", "library", 500)]
    with run_verified_loads(cluster, loads, ["--threads=1", "--hosts=20"]):
        names = cluster.get_volume_names()
        for policy in ("write-through", "battery-backed", "write-through", "write-back"):
            cluster.run_command("volume", "set", *names, "--policy", policy)
            for volume in cluster.run_query("volume", "list"):
                assert volume["policy"] == policy
                assert policy != "write-through" or volume["dirty_mark"] == "clear"
        wait_until(lambda: any(volume["dirty_mark"] == "set"
                               for volume in cluster.run_query("volume", "list")), "a new mark")


def test_a_refused_policy_change_changes_no_volume(cluster):
    cluster.create_volume("disk", MIB)
    for arguments, status in [(["missing", "--policy", "battery-backed"], 1),
                              (["--policy", "fast"], 2), ([], 2)]:
        cluster.run_command("volume", "set", "disk", *arguments, expected_status=status)
    assert cluster.run_query("volume", "show", "disk")["policy"] == "write-back"
