"""Controllers crash, pause and lose their caches, and acknowledged writes survive."""

import concurrent.futures
import os
import random
import shutil
import threading

from harness import wait_until
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, LONG_FAILURE_TIMEOUT, MIB, assert_contents,
                         assert_read_fails, create_filled_volume, find_different_blocks, open_disk,
                         overwrite_volume, set_dirty_mark)


def test_dirty_data_survives_the_crash_of_every_process(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE, etcd_members=3, cache_size="128M")
    cluster.create_volume("disk", 16 * MIB)
    set_dirty_mark(cluster, "disk")
    for _ in range(2):
        data = overwrite_volume(cluster, "disk")
        assert cluster.get_status()["dirty_bytes"] > 0
        cluster.kill_nodes(*cluster.get_node_names())
        cluster.start()
        assert cluster.get_status()["health"] == "ok"
        assert_contents(cluster, "disk", data)


def test_writes_without_a_mirror_are_in_the_pool(start_cluster):
    """P4. Only the pool can return these writes, because the last cache is destroyed next."""
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.destroy_nodes("controller-1")
    data = overwrite_volume(cluster, "disk")
    cluster.destroy_nodes("controller-2")
    cluster.start()
    # Slices that were not yet marked clean count as lost, although the pool has their data.
    cluster.run_command("recover", "disk", "--accept-data-loss")
    assert_contents(cluster, "disk", data)


def test_controllers_fail_in_turn_down_to_one(start_cluster):
    cluster = start_cluster(controllers=5, destage_age=LONG_DESTAGE_AGE, cache_size="128M")
    expected = {}
    for name in cluster.get_node_names("controller")[:-1]:
        cluster.wait_for_health()
        expected[name] = create_filled_volume(cluster, name, 8 * MIB)
        cluster.destroy_nodes(name)
        cluster.wait_for_state(name, "down")
        for volume_name, data in expected.items():
            assert_contents(cluster, volume_name, data)
    assert cluster.get_status()["health"] == "degraded"
    assert_contents(cluster, "controller-1", overwrite_volume(cluster, "controller-1"))


def test_a_controller_with_an_empty_cache_does_not_resume_its_role(start_cluster):
    """With etcd paused, no eviction can commit before the new process is running."""
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE, failure_timeout=LONG_FAILURE_TIMEOUT)
    data = create_filled_volume(cluster, "disk")
    home_name = cluster.locate_offset("disk", 0)["home"]
    with cluster.pause_node("etcd-1"):
        cluster.destroy_nodes(home_name)
        cluster.start_node(home_name)
    cluster.wait_for_state(home_name, "up")
    assert_contents(cluster, "disk", data, home_name)
    cluster.wait_for_health()
    assert_contents(cluster, "disk", data)


def test_a_resumed_controller_returns_no_stale_data(cluster):
    create_filled_volume(cluster, "disk")
    home_name = cluster.locate_offset("disk", 0)["home"]
    with cluster.pause_node(home_name):
        assert cluster.get_node_status(home_name)["state"] != "up"
        data = overwrite_volume(cluster, "disk")
    cluster.wait_for_state(home_name, "up")
    assert_contents(cluster, "disk", data, home_name)


def write_and_verify(disk, expected, is_finished, completed_offsets):
    """Overwrites random ranges, and reads another range after each write."""
    while not is_finished.is_set():
        length = random.choice([512, BLOCK_SIZE, 16 * BLOCK_SIZE, MIB])
        write_offset, read_offset = (random.randrange(0, disk.size - length, 512) for _ in range(2))
        expected[write_offset:write_offset + length] = payload = os.urandom(length)
        disk.write(payload, write_offset)
        is_equal = disk.read(length, read_offset) == expected[read_offset:read_offset + length]
        assert is_equal, f"wrong data in {length} bytes at offset {read_offset}"
        completed_offsets.append(write_offset)


def test_one_agent_connection_outlives_every_controller(cluster):
    expected = bytearray(create_filled_volume(cluster, "disk"))
    is_finished = threading.Event()
    completed_offsets = []

    def wait_for_writes():
        target_count = len(completed_offsets) + 50
        wait_until(lambda: writer.done() or len(completed_offsets) >= target_count, "50 writes")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_and_verify, open_disk(cluster, "disk"), expected,
                                 is_finished, completed_offsets)
        try:
            for name in cluster.get_node_names("controller"):
                wait_for_writes()
                cluster.destroy_nodes(name)
                wait_for_writes()
                cluster.start_node(name)
                cluster.wait_for_state(name, "up")
                cluster.wait_for_health()
        finally:
            is_finished.set()
        writer.result()
    assert_contents(cluster, "disk", expected)


def test_requests_wait_while_both_copies_are_unreachable(start_cluster):
    cluster = start_cluster(controllers=4, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk", 4 * MIB)
    location = cluster.locate_offset("disk", 0)
    disk = open_disk(cluster, "disk")
    cluster.kill_nodes(location["home"], *location["mirrors"])
    cluster.wait_for_health("offline")
    cookie, buffer = disk.submit_read(BLOCK_SIZE, 0)
    assert not disk.poll_request(cookie, 1)
    assert "offline" in cluster.run_command("status").stdout
    cluster.start()
    disk.wait_for_request(cookie)
    assert buffer.to_bytearray() == data[:BLOCK_SIZE]
    assert_contents(cluster, "disk", data)


def test_one_restarted_holder_serves_without_the_other(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.kill_nodes("controller-1", "controller-2")
    cluster.start_node("controller-1")
    assert_contents(cluster, "disk", data)


def test_the_loss_of_all_caches_is_accepted_per_volume(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    destaged_data = create_filled_volume(cluster, "first", 4 * MIB)
    cluster.stop()
    cluster.start()
    dirty_data = overwrite_volume(cluster, "first")
    create_filled_volume(cluster, "second", 4 * MIB)
    durable_data = create_filled_volume(cluster, "durable", 4 * MIB, "write-through")
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()

    assert cluster.get_status()["health"] == "offline"
    assert_contents(cluster, "durable", durable_data)
    assert_read_fails(cluster, "first")
    losses = cluster.run_query("recover")["volumes"]
    assert [loss["name"] for loss in losses] == ["first", "second"]
    assert losses[0]["ranges"] == [
        {"offset": 0, "length": 4 * MIB, "state": "lost", "cause": "cache"}]

    cluster.run_command("recover", "first")
    cluster.run_command("recover", "--accept-data-loss", expected_status=2)
    assert_read_fails(cluster, "first")
    cluster.run_command("recover", "first", "--accept-data-loss")
    # The agent may have been killed before it recorded the last disconnection.
    cluster.run_command("volume", "detach", "first", expected_status=None)
    recovered_data = open_disk(cluster, "first").read(4 * MIB)
    assert set(find_different_blocks(recovered_data, destaged_data)).isdisjoint(
        find_different_blocks(recovered_data, dirty_data))
    assert_contents(cluster, "first", overwrite_volume(cluster, "first"))
    assert_read_fails(cluster, "second")

    cluster.stop()
    cluster.start()
    assert_read_fails(cluster, "second")
    cluster.run_command("volume", "delete", "second", "--accept-data-loss")
    cluster.wait_for_health()


def test_only_the_listed_ranges_fail_after_two_caches_are_lost(start_cluster):
    cluster = start_cluster(controllers=4, destage_age=LONG_DESTAGE_AGE, cache_size="128M")
    data = create_filled_volume(cluster, "disk", 32 * MIB)
    location = cluster.locate_offset("disk", 0)
    cluster.destroy_nodes(location["home"], *location["mirrors"])
    cluster.start()
    [loss] = cluster.run_query("recover", "disk")["volumes"]
    lost_offsets = {offset for lost in loss["ranges"]
                    for offset in range(lost["offset"], lost["offset"] + lost["length"], MIB)}
    assert 0 in lost_offsets and len(lost_offsets) < 32
    disk = open_disk(cluster, "disk")
    for offset in range(0, len(data), MIB):
        if offset in lost_offsets:
            assert_read_fails(cluster, "disk", offset)
        else:
            assert disk.read(MIB, offset) == data[offset:offset + MIB]


def test_the_only_current_cache_is_not_removed_without_consent(start_cluster, scratch_directory):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    cache_path = cluster.get_node("controller-1").cache_path
    shutil.copyfile(cache_path, scratch_directory / "old-cache")
    data = overwrite_volume(cluster, "disk")
    cluster.kill_nodes("controller-1", "controller-2")
    shutil.copyfile(scratch_directory / "old-cache", cache_path)
    cluster.start_node("controller-1")
    cluster.wait_for_state("controller-2", "down")
    result = cluster.run_command("controller", "remove", "controller-2", expected_status=None)
    cluster.start_node("controller-2")
    assert_contents(cluster, "disk", data)
    assert result.returncode == 1 and "--accept-data-loss" in result.stderr
