"""The volume commands, and what deletion does to a volume's data."""

import errno
import os

import nbd
import pytest

from harness import wait_until
from library_host import Host, expect_error
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         get_pool_used_bytes, measure_disk_usage, open_disk)


def test_resize_and_rename_keep_the_data(cluster):
    data = create_filled_volume(cluster, "old", 4 * MIB, "write-through")
    cluster.run_command("volume", "resize", "old", "--size", "6mib")
    cluster.run_command("volume", "rename", "old", "new")
    volume = cluster.run_query("volume", "show", "new")
    assert (volume["size_bytes"], volume["policy"]) == (6 * MIB, "write-through")
    assert cluster.get_volume_names() == ["new"]
    assert "6 MiB" in cluster.run_command("volume", "list").stdout
    assert_contents(cluster, "new", data + bytes(2 * MIB))


def test_locate_names_distinct_nodes(cluster):
    cluster.create_volume("disk", "1G")
    location = cluster.locate_offset("disk", "513M")
    controller_names = {location["home"], *location["mirrors"]}
    assert len(controller_names) == len(set(location["pool_nodes"])) == 2
    assert controller_names <= set(cluster.get_node_names("controller"))
    assert set(location["pool_nodes"]) <= set(cluster.get_node_names("pool"))


def test_rejected_commands_name_the_value_and_change_nothing(cluster):
    cluster.run_command("volume", "create", "first", "second", "--size", "8M")
    volumes = cluster.run_query("volume", "list")
    for arguments, expected_status, rejected_value in [
        ("create third first --size 1M", 1, "first"),
        ("create third third --size 1M", 1, "third"),
        ("create third --size 1000", 1, "1000"),
        ("create third --size 10X", 2, "10X"),
        ("create third --size 99999999999P", 2, "99999999999P"),
        ("create third --size 1M --policy fast", 2, "fast"),
        ("resize first --size 1M", 1, str(MIB)),
        ("rename first second", 1, "second"),
        ("delete first missing", 1, "missing"),
        ("show missing", 1, "missing"),
        ("locate first 8M", 1, str(8 * MIB)),
    ]:
        result = cluster.run_command("volume", *arguments.split(), expected_status=expected_status)
        assert rejected_value in result.stderr
    assert cluster.run_query("volume", "list") == volumes


def test_a_petabyte_of_volumes_uses_no_space(cluster):
    pool_directories = [cluster.directory / node.data_dir for node in cluster.get_nodes("pool")]
    used_bytes = get_pool_used_bytes(cluster)
    disk_usage = sum(map(measure_disk_usage, pool_directories))
    names = [f"volume-{index:04}" for index in range(3000)]
    cluster.run_command("volume", "create", *names, "--size", "350G")

    volumes = cluster.run_query("volume", "list")
    assert [volume["name"] for volume in volumes] == names
    assert sum(volume["size_bytes"] for volume in volumes) >= 2**50
    disk = open_disk(cluster, names[-1])
    assert disk.read(MIB, disk.size - MIB) == bytes(MIB)
    assert cluster.get_status()["dirty_bytes"] == 0
    # The allowance covers the stored maps and one open log segment per node.
    assert get_pool_used_bytes(cluster) - used_bytes <= 64 * MIB
    assert sum(map(measure_disk_usage, pool_directories)) - disk_usage <= 64 * MIB


def test_deleting_a_volume_with_data_needs_a_flag(cluster):
    cluster.run_command("volume", "create", "empty", "sparse", "--size", "600M")
    cluster.create_volume("huge", "1024T")
    open_disk(cluster, "sparse").write(b"x" * 512, 600 * MIB - 512)
    for _ in ("in the cache", "in the pool"):
        result = cluster.run_command("volume", "delete", "empty", "sparse", expected_status=1)
        assert "'sparse' holds data; to delete it anyway, add --accept-data-loss" in result.stderr
        cluster.stop()
        cluster.start()
    assert cluster.get_volume_names() == ["empty", "huge", "sparse"]
    cluster.run_command("volume", "delete", "empty", "huge")
    cluster.run_command("volume", "delete", "sparse", "--accept-data-loss")
    assert cluster.get_volume_names() == []


@pytest.mark.parametrize("options", [[], ["--purge"]])
def test_a_reused_name_has_none_of_the_old_data(cluster, library, options):
    """A paused pool node delays the purge of the old blocks until after the new write."""
    create_filled_volume(cluster, "disk")
    old_disk = open_disk(cluster, "disk")
    old_host = Host(library, cluster.config_path)
    block = os.urandom(BLOCK_SIZE)
    with cluster.pause_node(cluster.locate_offset("disk", 0)["pool_nodes"][0]):
        cluster.run_command("volume", "delete", "disk", "--accept-data-loss", "--detach", *options)
        with pytest.raises(nbd.Error):
            old_disk.write(os.urandom(BLOCK_SIZE))
        with pytest.raises(nbd.Error):
            old_disk.read(BLOCK_SIZE)
        old_disk.handle.shutdown()  # An NBD connection reserves the name.
        cluster.create_volume("disk", 16 * MIB)
        open_disk(cluster, "disk").write(block)
    with expect_error(errno.ENODEV, "deleted"):
        old_host.write(0, os.urandom(BLOCK_SIZE))
    with expect_error(errno.ENODEV, "deleted"):
        old_host.read(0, BLOCK_SIZE)
    old_host.close()
    expected = block.ljust(16 * MIB, b"\0")
    assert_contents(cluster, "disk", expected)
    cluster.stop()
    cluster.start()
    assert_contents(cluster, "disk", expected)


def test_a_paused_controller_does_not_destage_a_deleted_volume(start_cluster):
    cluster = start_cluster(cache_size="512M", destage_age=LONG_DESTAGE_AGE)
    used_bytes = get_pool_used_bytes(cluster)
    data = create_filled_volume(cluster, "disk", 96 * MIB)
    assert cluster.get_node_status("controller-1")["dirty_bytes"] > 0
    with cluster.pause_node("controller-1"):
        cluster.run_command("volume", "delete", "disk", "--accept-data-loss", "--purge")
        cluster.wait_for_state("controller-1", "down")
    cluster.wait_for_state("controller-1", "up")
    cluster.run_command("cluster", "stop")
    assert cluster.get_status()["dirty_bytes"] == 0
    wait_until(lambda: get_pool_used_bytes(cluster) - used_bytes < len(data) // 8,
               "the pool to free the deleted volume")
    assert cluster.get_volume_names() == []


def test_recover_does_not_claim_a_loss_in_a_healthy_cluster(cluster):
    cluster.create_volume("disk", MIB)
    result = cluster.run_command("recover", "disk", "--accept-data-loss")
    assert result.stdout == "No range is lost or offline.\n"
