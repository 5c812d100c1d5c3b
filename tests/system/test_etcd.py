"""etcd fails, loses disks and rolls back. I/O continues, and the map never goes back."""

import base64
import contextlib
import itertools
import os
import re
import shutil
import struct
import zlib
from pathlib import Path

import nbd
import pytest

from harness import wait_until
from harness.etcd import post_etcd_request, wait_for_etcd_member
from volume_data import (LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume, open_disk,
                         overwrite_volume, set_dirty_mark)

SAVED_MAP_VERSION_OFFSET = 28


def post_request(cluster, member_name, method, request):
    return post_etcd_request(cluster.directory, member_name, method, request)


def wait_for_member(cluster, member_name):
    return wait_for_etcd_member(cluster.directory, member_name)


def read_map_entries(cluster, member_name):
    """Returns every key with its value and revision, except the nodes' periodic records."""
    response = wait_until(lambda: post_request(cluster, member_name, "kv/range",
                                               {"key": "AA==", "range_end": "AA=="}),
                          f"{member_name} to serve reads")
    return [entry for entry in response["kvs"] if b"/node/" not in base64.b64decode(entry["key"])]


def find_leader(cluster):
    statuses = {name: wait_for_member(cluster, name) for name in cluster.get_node_names("etcd")}
    return next((name for name, status in statuses.items()
                 if status.get("leader") == status["header"]["member_id"]), None)


def rewrite_and_verify(disk, byte_value):
    data = bytes([byte_value]) * disk.size
    disk.write(data)
    assert disk.read(disk.size) == data
    return data


def wait_for_refusal(cluster):
    """Waits until a node has refused etcd, and returns the version of the nodes' map."""
    wait_until(lambda: "reseed" in cluster.run_command("status").stdout, "the refusal of etcd")
    return cluster.get_status()["map_version"]


def test_io_continues_while_every_member_is_down(start_cluster):
    cluster = start_cluster(etcd_members=3, destage_age="100ms")
    create_filled_volume(cluster, "disk", 8 * MIB)
    disks = [open_disk(cluster, "disk", name) for name in ("agent", "controller-1")]
    cluster.kill_nodes(*cluster.get_node_names("etcd"))
    for byte_value, disk in enumerate(disks * 2):
        data = rewrite_and_verify(disk, byte_value)
        cluster.wait_for_destage()
    cluster.wait_for_health("degraded")
    cluster.start()
    cluster.wait_for_health()
    assert_contents(cluster, "disk", data)


def test_a_power_loss_is_not_reported_as_harmless_while_etcd_is_down(cluster):
    create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.kill_nodes("etcd-1")
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start_node("controller-1")
    assert "etcd has a quorum" in cluster.run_command("status", expected_status=1).stderr
    assert cluster.run_command("recover", expected_status=1).stdout == ""
    cluster.start()
    assert [volume["name"] for volume in cluster.run_query("recover")["volumes"]] == ["disk"]


def test_a_takeover_completes_once_the_quorum_returns(start_cluster):
    cluster = start_cluster(etcd_members=3)
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    disk = open_disk(cluster, "disk")
    home_name = cluster.locate_offset("disk", 0)["home"]
    cluster.kill_nodes("etcd-1", "etcd-2")
    cluster.destroy_nodes(home_name)
    cookie, buffer = disk.submit_read(MIB, 0)
    assert not disk.poll_request(cookie, 1)
    cluster.start_node("etcd-2")
    disk.wait_for_request(cookie)
    assert buffer.to_bytearray() == data[:MIB]
    rewrite_and_verify(disk, 1)


def test_a_stalled_leader_evicts_no_node_and_blocks_no_takeover(start_cluster):
    cluster = start_cluster(etcd_members=3, failure_timeout="10s")
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    with cluster.pause_node(wait_until(lambda: find_leader(cluster), "an etcd leader")):
        cluster.destroy_nodes("controller-1")
        assert_contents(cluster, "disk", data)
        cluster.wait_for_state("controller-1", "down")
        states = [node["state"] for node in cluster.get_status()["controllers"]]
        assert sorted(states) == ["down", "up", "up"]
    cluster.create_volume("second", MIB)
    assert_contents(cluster, "disk", data)


def test_a_node_catches_up_after_its_deltas_were_compacted(cluster):
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.kill_nodes("controller-1")
    volume_names = (f"volume-{index}" for index in itertools.count())

    def change_map_and_check_compaction():
        for name in itertools.islice(volume_names, 16):
            cluster.create_volume(name, MIB)
        return not post_request(cluster, "etcd-1", "kv/range", {"key": "AA==", "revision": "2"})

    with cluster.pause_node("pool-1"):
        wait_until(change_map_and_check_compaction, "the compaction of etcd's revision 2")
    cluster.create_volume("last", MIB)
    cluster.start()
    cluster.wait_for_state("pool-1", "up")
    assert_contents(cluster, "disk", data, "controller-1")
    assert open_disk(cluster, "last", "controller-1").size == MIB


def test_every_member_is_replaced_after_losing_its_disk(start_cluster):
    cluster = start_cluster(etcd_members=3)
    for name in cluster.get_node_names("etcd"):
        previous_id = wait_for_member(cluster, name)["header"]["member_id"]
        cluster.destroy_nodes(name)
        cluster.create_volume(name, MIB)
        cluster.start_node(name)
        assert wait_for_member(cluster, name)["header"]["member_id"] != previous_id
    cluster.create_volume("last", MIB)
    assert len(cluster.run_query("volume", "list")) == 4


def test_a_rolled_back_etcd_is_refused_until_it_is_reseeded(cluster, scratch_directory):
    data_directory = cluster.get_node("etcd-1").data_dir
    cluster.kill_nodes("etcd-1")
    shutil.copytree(data_directory, scratch_directory / "backup")
    cluster.start_node("etcd-1")
    create_filled_volume(cluster, "disk", 8 * MIB)
    disk = open_disk(cluster, "disk")

    cluster.destroy_nodes("etcd-1")
    shutil.copytree(scratch_directory / "backup", data_directory)
    cluster.start_node("etcd-1")
    old_entries = read_map_entries(cluster, "etcd-1")
    map_version = wait_for_refusal(cluster)
    data = rewrite_and_verify(disk, 1)
    cluster.destroy_nodes("controller-1")
    cluster.start_node("controller-1")
    assert read_map_entries(cluster, "etcd-1") == old_entries

    cluster.run_command("etcd", "reseed", "--dir", cluster.directory)
    assert_contents(cluster, "disk", data)
    cluster.wait_for_health()
    assert cluster.get_status()["map_version"] > map_version


@pytest.mark.parametrize("are_nodes_running", [True, False])
def test_a_wholly_lost_etcd_is_reseeded_after_a_restart(start_cluster, are_nodes_running):
    cluster = start_cluster(etcd_members=3)
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.stop()
    cluster.destroy_nodes(*cluster.get_node_names("etcd"))
    for name in cluster.get_node_names("etcd"):
        cluster.run_command("start", "--dir", cluster.directory, name, "--bootstrap")
    if are_nodes_running:
        for name in cluster.get_node_names("controller") + cluster.get_node_names("pool"):
            cluster.start_node(name)
    assert wait_for_member(cluster, "etcd-1")["header"]["revision"] == "1"
    command = ("etcd", "reseed", "--dir", cluster.directory)
    assert cluster.get_error(*command)["options"] == ["--accept-data-loss"]
    assert wait_for_member(cluster, "etcd-1")["header"]["revision"] == "1"
    assert cluster.run_query(*command, "--accept-data-loss")["has_changed"]
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("survivor", ["process", "file"])
def test_reseeding_needs_no_option_while_one_cache_survives(cluster, survivor):
    data = create_filled_volume(cluster, "disk", MIB, "write-through")
    other_names = ["controller-1", "controller-2"]
    cluster.kill_nodes("etcd-1", *other_names, *(["controller-3"] if survivor == "file" else []))
    cluster.erase_storage("etcd-1")
    # Without its file, the running controller is like one on another machine.
    for name in other_names + (["controller-3"] if survivor == "process" else []):
        os.unlink(cluster.get_node(name).cache_path)
    cluster.start_node("etcd-1", "--bootstrap")
    wait_for_member(cluster, "etcd-1")
    assert cluster.run_query("etcd", "reseed", "--dir", cluster.directory)["has_changed"]
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_reseeding_asks_the_nodes_that_the_cluster_file_lacks(start_cluster):
    cluster = start_cluster(controllers=2, pool_nodes=2)
    old_names = cluster.get_node_names("controller") + cluster.get_node_names("pool")
    old_path = shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "old.toml")
    cluster.run_command("add", "--dir", cluster.directory, "controller", "--count", 2)
    cluster.create_volume("earlier", MIB)
    for name in old_names:
        map_path = cluster.directory / name / "map"
        wait_until(lambda: b"earlier" in map_path.read_bytes(), f"{name} to store the map")
    cluster.kill_nodes(*old_names, "controller-4")
    cluster.create_volume("later", MIB)
    map_version = cluster.get_status()["map_version"]
    cluster.destroy_nodes("etcd-1")
    cluster.start_node("etcd-1", "--bootstrap")
    wait_for_member(cluster, "etcd-1")
    command = ("etcd", "reseed", "--cluster-file", old_path)
    assert "controller-4 provided no map" in cluster.run_command(*command, expected_status=1).stderr
    output = cluster.run_command(*command, "--ignore-unreachable").stdout
    assert int(output.split()[-1].rstrip(".")) >= map_version


@pytest.mark.parametrize("has_stored_map", [True, False])
def test_a_returning_node_does_not_fork_a_rolled_back_etcd(cluster, tmp_path, has_stored_map):
    cluster.kill_nodes("controller-3", "etcd-1")
    data_directory = cluster.get_node("etcd-1").data_dir
    shutil.copytree(data_directory, tmp_path / "backup")
    cluster.start_node("etcd-1")
    data = create_filled_volume(cluster, "later", MIB)
    cluster.destroy_nodes("etcd-1")
    if has_stored_map:
        shutil.move(tmp_path / "backup", data_directory)
    else:
        shutil.rmtree(tmp_path / "backup")
        cluster.erase_storage("controller-3")
    cluster.start_node("etcd-1")
    log_path = cluster.directory / "logs" / "controller-3.log"
    log_path.unlink()
    cluster.start_node("controller-3")
    wait_until(lambda: re.search("behind version|is admitted", log_path.read_text()), "a decision")
    assert "is admitted" not in log_path.read_text()
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory)
    cluster.wait_for_state("controller-3", "up")
    assert_contents(cluster, "later", data)


def wait_for_saved_map(cluster, name):
    """Waits until the node's snapshot has the current version. Only a proposer saves it at once."""
    def read_saved_version():
        contents = (cluster.directory / name / "map").read_bytes()
        return struct.unpack_from("<I", contents, SAVED_MAP_VERSION_OFFSET)[0]

    version = cluster.get_status()["map_version"]
    wait_until(lambda: read_saved_version() >= version, f"{name} to save version {version}")


def try_admit_controller(cluster, name):
    """Starts the controller, and returns False if it refuses the map because of its cache."""
    log_path = Path(cluster.get_node(name).log_path)
    log_path.unlink()
    cluster.start_node(name)
    wait_until(lambda: re.search("older than the cache|is admitted", log_path.read_text()),
               "a decision")
    return "is admitted" in log_path.read_text()


@pytest.mark.parametrize("pool_start_count", [0, 10])
def test_a_controller_refuses_a_map_that_is_older_than_its_dirty_blocks(start_cluster, tmp_path,
                                                                        pool_start_count):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    cluster.create_volume("disk", "16M")
    wait_for_saved_map(cluster, "pool-1")
    old_map = (cluster.directory / "pool-1" / "map").read_bytes()
    set_dirty_mark(cluster, "disk")
    data = overwrite_volume(cluster, "disk")
    wait_for_saved_map(cluster, "pool-1")
    cluster.kill_nodes(*cluster.get_node_names())
    newest_path = shutil.copy(cluster.directory / "pool-1" / "map", tmp_path)

    def reseed_from(map_contents):
        for path in cluster.directory.glob("*/map*"):
            path.unlink()
        for name in cluster.get_node_names("pool"):
            (cluster.directory / name / "map").write_bytes(map_contents)
        cluster.erase_storage("etcd-1")
        cluster.start_node("etcd-1")
        cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                            "--accept-data-loss")

    reseed_from(old_map)
    for _ in range(pool_start_count):  # Each admission advances the fork by a version or more.
        cluster.kill_nodes("pool-1")
        log_path = Path(cluster.get_node("pool-1").log_path)
        log_path.unlink()
        cluster.start_node("pool-1")
        wait_until(lambda: "is admitted" in log_path.read_text(), "the admission of pool-1")
    for name in cluster.get_node_names("controller"):
        assert not try_admit_controller(cluster, name)
    cluster.kill_nodes(*cluster.get_node_names())
    if pool_start_count == 0:
        reseed_from(Path(newest_path).read_bytes())
        cluster.start()
        assert_contents(cluster, "disk", data)


@contextlib.contextmanager
def lose_map_versions(cluster):
    """Ends with a crash that destroys etcd and the controllers' saved maps before the pool nodes
    have saved the map versions of the `with` block."""
    wait_for_saved_map(cluster, "pool-1")
    old_map = (cluster.directory / "pool-1" / "map").read_bytes()
    yield
    cluster.kill_nodes(*cluster.get_node_names())
    for path in [*cluster.directory.glob("*/map*"), *cluster.directory.glob("*/used-map")]:
        path.unlink()
    for name in cluster.get_node_names("pool"):
        (cluster.directory / name / "map").write_bytes(old_map)
    cluster.erase_storage("etcd-1")
    cluster.start_node("etcd-1")


def test_clean_caches_show_that_map_versions_are_lost(cluster):
    with lose_map_versions(cluster):
        create_filled_volume(cluster, "first", MIB, policy="write-through")
    command = ("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable")
    assert "a map that no node provides" in cluster.run_command(*command, expected_status=1).stderr
    cluster.run_command(*command, "--accept-data-loss")
    for name in cluster.get_node_names("controller"):
        assert not try_admit_controller(cluster, name)
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    assert cluster.get_volume_names() == []


def test_a_new_volume_is_empty_after_an_accepted_loss_of_map_versions(cluster):
    with lose_map_versions(cluster):
        create_filled_volume(cluster, "first", MIB, policy="write-through")
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        "--accept-data-loss")
    cluster.start()
    cluster.create_volume("second", MIB)
    assert_contents(cluster, "second", bytes(MIB))


def test_a_write_replaces_one_of_a_lost_map_version(cluster):
    create_filled_volume(cluster, "disk", MIB, policy="write-through")
    with lose_map_versions(cluster):
        for command in ["pause", "resume"] * 20:
            cluster.run_command("balancer", command)
        overwrite_volume(cluster, "disk")
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        "--accept-data-loss")
    cluster.start()
    data = overwrite_volume(cluster, "disk")
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("command", ["kill", "drain"])
def test_writes_survive_the_loss_of_the_map_versions_that_replaced_a_pool_node(cluster, command):
    create_filled_volume(cluster, "disk", policy="write-through")
    with lose_map_versions(cluster):
        if command == "kill":
            cluster.kill_nodes("pool-1")
        else:
            cluster.run_command("pool", "drain", "pool-1")
        data = overwrite_volume(cluster, "disk")
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        "--accept-data-loss")
    cluster.start()
    assert_contents(cluster, "disk", data)


def accept_cache_loss(cluster):
    cluster.start()
    wait_until(lambda: cluster.run_query("volume", "show", "disk")["has_lost_data"], "the loss")
    cluster.run_command("recover", "disk", "--accept-data-loss")


def test_dirty_data_survives_the_loss_of_an_unrelated_map_version(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    with lose_map_versions(cluster):
        cluster.run_command("balancer", "pause")
        wait_for_saved_map(cluster, "controller-1")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        "--accept-data-loss")
    assert try_admit_controller(cluster, "controller-1")
    accept_cache_loss(cluster)
    assert_contents(cluster, "disk", data)


@pytest.mark.xfail(reason="a discarded version may have evicted the cache, so it is distrusted",
                   strict=True, raises=nbd.Error)
def test_the_loss_of_an_unrelated_map_version_needs_no_recovery(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    with lose_map_versions(cluster):
        cluster.run_command("balancer", "pause")
        wait_for_saved_map(cluster, "controller-1")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        "--accept-data-loss")
    assert try_admit_controller(cluster, "controller-1")
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_cache_that_a_lost_map_version_evicted_replaces_no_later_write(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk")
    with lose_map_versions(cluster):
        cluster.run_command("balancer", "pause")
        wait_for_saved_map(cluster, "controller-1")
        cluster.kill_nodes("controller-1")
        data = overwrite_volume(cluster, "disk")  # Without a mirror, it goes to the pool.
    cluster.destroy_nodes("controller-2")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        "--accept-data-loss")
    assert try_admit_controller(cluster, "controller-1")
    accept_cache_loss(cluster)
    assert_contents(cluster, "disk", data)


def test_controllers_with_only_their_caches_do_not_fork_an_empty_etcd(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk")
    cluster.stop()
    cluster.start()
    data = overwrite_volume(cluster, "disk")
    wait_for_saved_map(cluster, "pool-1")
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.erase_storage("etcd-1")
    cluster.start_node("etcd-1")
    for node in cluster.get_nodes("controller"):
        shutil.rmtree(cluster.directory / node.name)
        log_path = Path(node.log_path)
        log_path.unlink()
        cluster.start_node(node.name)
        wait_until(lambda: re.search("older than the cache|is admitted", log_path.read_text()),
                   "a decision")
        assert "is admitted" not in log_path.read_text()
    for name in cluster.get_node_names("pool"):
        cluster.start_node(name)
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory)
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_reseed_succeeds_after_an_empty_node_has_started_first(cluster):
    data = create_filled_volume(cluster, "disk", MIB, policy="write-through")
    wait_for_saved_map(cluster, "pool-1")
    cluster.kill_nodes(*cluster.get_node_names())
    for name in ("etcd-1", "controller-1"):
        cluster.erase_storage(name)
    shutil.rmtree(cluster.directory / "controller-1", ignore_errors=True)
    for name in ("etcd-1", "controller-1"):
        cluster.start_node(name)
    wait_until(cluster.try_get_status, "a new history")
    wait_for_saved_map(cluster, "controller-1")
    cluster.kill_nodes("controller-1")
    result = cluster.run_command("etcd", "reseed", "--dir", cluster.directory,
                                 "--ignore-unreachable", "--accept-data-loss", expected_status=None)
    assert result.returncode == 0, result.stderr
    cluster.erase_storage("controller-1")
    shutil.rmtree(cluster.directory / "controller-1", ignore_errors=True)
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.xfail(reason="a node without storage takes an empty etcd for a new cluster's",
                   strict=True, raises=pytest.fail.Exception)
def test_reseed_without_volumes_succeeds_after_an_empty_node_has_started_first(cluster):
    wait_for_saved_map(cluster, "pool-1")
    cluster.kill_nodes(*cluster.get_node_names())
    for name in ("etcd-1", "controller-1"):
        cluster.erase_storage(name)
    shutil.rmtree(cluster.directory / "controller-1", ignore_errors=True)
    for name in ("etcd-1", "controller-1"):
        cluster.start_node(name)
    wait_until(cluster.try_get_status, "a new history")
    wait_for_saved_map(cluster, "controller-1")
    cluster.kill_nodes("controller-1")
    result = cluster.run_command("etcd", "reseed", "--dir", cluster.directory,
                                 "--ignore-unreachable", "--accept-data-loss", expected_status=None)
    if result.returncode != 0:
        pytest.fail(result.stderr)


def test_a_controller_with_only_its_cache_does_not_join_another_history(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    old_version = cluster.get_status()["map_version"]
    wait_for_saved_map(cluster, "pool-1")
    cluster.kill_nodes(*cluster.get_node_names())
    for name in ("etcd-1", "controller-1"):
        cluster.erase_storage(name)
    for name in cluster.get_node_names("controller"):
        shutil.rmtree(cluster.directory / name, ignore_errors=True)
    for name in ("etcd-1", "controller-1"):
        cluster.start_node(name)
    while wait_until(cluster.try_get_status, "a new history")["map_version"] <= old_version:
        cluster.run_command("balancer", "pause")
        cluster.run_command("balancer", "resume")
    for name in ("controller-2", "controller-3"):
        log_path = Path(cluster.get_node(name).log_path)
        log_path.unlink()
        cluster.start_node(name)
        wait_until(lambda: re.search("another history|is admitted", log_path.read_text()),
                   "a decision")
        assert "is admitted" not in log_path.read_text()

    cluster.kill_nodes(*cluster.get_node_names())
    for name in ("etcd-1", "controller-1"):
        cluster.erase_storage(name)
    for path in cluster.directory.glob("controller-*/map*"):
        path.unlink()
    cluster.start_node("etcd-1")
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable",
                        "--accept-data-loss")
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_reseeding_leaves_a_current_etcd_unchanged(cluster):
    cluster.create_volume("disk", MIB)
    cluster.kill_nodes(*cluster.get_node_names("controller"), *cluster.get_node_names("pool"))
    revision = wait_for_member(cluster, "etcd-1")["header"]["revision"]
    cluster.run_command("etcd", "reseed", "--dir", cluster.directory, "--ignore-unreachable")
    assert wait_for_member(cluster, "etcd-1")["header"]["revision"] == revision


def test_reseeding_refuses_a_delta_of_an_unknown_format_version(cluster):
    def encode_bytes(data):
        return base64.b64encode(data).decode()

    def put_value(key, value):
        request = {"key": encode_bytes(key), "value": encode_bytes(value)}
        return post_request(cluster, "etcd-1", "kv/put", request)["header"]["revision"]

    cluster.kill_nodes(*cluster.get_node_names("controller"), *cluster.get_node_names("pool"))
    entries = post_request(cluster, "etcd-1", "kv/range", {"key": "AA==", "range_end": "AA=="})
    values = {base64.b64decode(entry["key"]): base64.b64decode(entry["value"])
              for entry in entries["kvs"]}
    head_key = next(key for key in values if key.endswith(b"/head"))
    version = int(values[head_key].split()[1]) + 1
    delta = struct.pack("<I36x", 99)
    put_value(head_key.replace(b"head", b"delta/%010d" % version),
              struct.pack("<I", len(delta)) + zlib.compress(delta))
    revision = put_value(head_key, b"1 %d 7" % version)

    result = cluster.run_command("etcd", "reseed", "--dir", cluster.directory,
                                 "--ignore-unreachable", expected_status=1)
    assert "format version 99" in result.stderr
    assert wait_for_member(cluster, "etcd-1")["header"]["revision"] == revision
