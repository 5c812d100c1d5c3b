"""Each risk of `volume delete`, `volume resize` and `recover` needs its own option."""

import contextlib

import nbd
import pytest

from harness import wait_until
from library_host import Host
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, assert_read_fails,
                         create_filled_volume, find_different_blocks, open_disk)

ACCEPT = "--accept-data-loss"
DETACH = "--detach"
ZERO = "--zero-lost-data"


def get_required_options(cluster, *arguments):
    error = cluster.get_error(*arguments)
    assert error["code"] == "confirmation_required", error
    assert all(option in error["message"] for option in error["options"])
    return error["options"]


@contextlib.contextmanager
def attach_volume(cluster, library, front_end):
    """Yields a function that writes a block at offset 0 of the volume "disk"."""
    if front_end == "nbd":
        disk = open_disk(cluster, "disk")
        yield disk.write
        return
    with contextlib.closing(Host(library, cluster.create_host("web", "disk"))) as host:
        wait_until(lambda: cluster.run_query("volume", "show", "disk")["attached_hosts"],
                   "the report of the handle")
        yield lambda block: host.write(0, block)


@pytest.mark.parametrize("front_end", ["nbd", "library"])
def test_deleting_an_attached_volume_with_data_needs_both_options(cluster, library, front_end):
    cluster.create_volume("disk", MIB)
    command = ("volume", "delete", "disk")
    with attach_volume(cluster, library, front_end) as write_block:
        write_block(b"1" * BLOCK_SIZE)
        assert get_required_options(cluster, *command) == [DETACH, ACCEPT]
        assert get_required_options(cluster, *command, ACCEPT) == [DETACH]
        assert get_required_options(cluster, *command, DETACH) == [ACCEPT]
        write_block(b"2" * BLOCK_SIZE)
        assert open_disk(cluster, "disk").read(BLOCK_SIZE) == b"2" * BLOCK_SIZE
        cluster.run_command(*command, ACCEPT, DETACH)
    assert cluster.get_volume_names() == []


@pytest.mark.parametrize("front_end", ["nbd", "library"])
def test_deleting_an_attached_empty_volume_needs_only_detach(cluster, library, front_end):
    cluster.create_volume("disk", MIB)
    with attach_volume(cluster, library, front_end):
        assert get_required_options(cluster, "volume", "delete", "disk") == [DETACH]
        cluster.run_command("volume", "delete", "disk", DETACH)
    assert cluster.get_volume_names() == []


def test_deletion_frees_the_name_of_an_interrupted_client_only_with_detach(cluster):
    cluster.run_command("volume", "create", "kept", "freed", "--size", MIB)
    disks = [open_disk(cluster, name) for name in ("kept", "freed")]
    replace_nodes(cluster, "agent")
    del disks
    cluster.run_command("volume", "delete", "kept")
    cluster.run_command("volume", "delete", "freed", DETACH)
    assert cluster.get_error("volume", "create", "kept", "--size", MIB)["code"] == "in_use"
    cluster.create_volume("freed", MIB)


def test_a_detached_volume_is_deleted_while_its_slices_are_offline(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk")
    cluster.kill_nodes("controller-1", "controller-2")
    cluster.wait_for_health("offline")
    assert "a slice is offline" in cluster.run_command("volume", "delete", "disk", ACCEPT).stderr
    assert cluster.get_volume_names() == []


def test_growth_by_a_wrong_unit_needs_an_option(cluster):
    def get_size():
        return cluster.run_query("volume", "show", "disk")["size_bytes"]

    cluster.create_volume("disk", MIB)
    command = ("volume", "resize", "disk", "--size")
    cluster.run_command(*command, "100G")
    assert get_required_options(cluster, *command, "100T") == ["--allow-large-growth"]
    assert get_size() == 100 << 30
    cluster.run_command(*command, "2T")
    cluster.run_command(*command, "200T", "--allow-large-growth")
    assert get_size() == 200 << 40


def replace_nodes(cluster, *names):
    cluster.destroy_nodes(*names)
    cluster.start()


def list_blocks(cluster, state, cause):
    """Returns the blocks of the volume "disk" that `recover` lists, which must all be alike."""
    (volume,) = cluster.run_query("recover", "disk", "--max-ranges", 10000)["volumes"]
    assert not volume["is_truncated"]
    assert {(entry["state"], entry["cause"]) for entry in volume["ranges"]} == {(state, cause)}
    return [offset // BLOCK_SIZE for entry in volume["ranges"]
            for offset in range(entry["offset"], entry["offset"] + entry["length"], BLOCK_SIZE)]


def test_a_loss_of_caches_needs_no_further_option(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk")
    replace_nodes(cluster, *cluster.get_node_names("controller"))
    assert list_blocks(cluster, "lost", "cache")
    text = cluster.run_command("recover").stdout
    assert "recent writes may be gone" in text and ZERO not in text
    cluster.run_command("recover", "disk", ACCEPT)
    cluster.wait_for_health()
    assert cluster.run_query("recover")["volumes"] == []


def list_marks(recovery):
    return [(mark["export_name"], mark["is_erased"]) for mark in recovery["marks"]]


@pytest.mark.parametrize("is_second_command", [False, True])
def test_recover_erases_only_the_marks_of_lost_volumes_on_request(start_cluster, is_second_command):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk")
    create_filled_volume(cluster, "intact", MIB, "write-through")
    disks = [open_disk(cluster, name) for name in ("disk", "intact")]
    replace_nodes(cluster, "agent", *cluster.get_node_names("controller"))
    del disks
    command = ("recover", "--all", ACCEPT)
    if is_second_command:
        assert list_marks(cluster.run_query(*command)) == [("disk", False)]
        with pytest.raises(nbd.Error):
            open_disk(cluster, "disk")
    assert list_marks(cluster.run_query(*command, DETACH)) == [("disk", True)]
    open_disk(cluster, "disk").read(BLOCK_SIZE)
    assert list_marks(cluster.run_query("volume", "detach", "intact")) == [("intact", True)]


def test_recover_detaches_the_clients_of_a_host_that_is_still_down(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk")
    disk = open_disk(cluster, "disk")
    names = cluster.get_node_names("controller")
    cluster.destroy_nodes("agent", *names)
    del disk
    for name in names:
        cluster.start_node(name)
    assert list_marks(cluster.run_query("recover", "disk", ACCEPT, DETACH)) == [("disk", True)]
    cluster.start()
    open_disk(cluster, "disk").read(BLOCK_SIZE)


def test_a_client_that_is_connected_during_recover_detach_cannot_return(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk")
    disk = open_disk(cluster, "disk")
    replace_nodes(cluster, *cluster.get_node_names("controller"))
    assert get_required_options(cluster, "recover", "disk", ACCEPT) == ["--ignore-attached"]
    assert list_marks(cluster.run_query("recover", "disk", ACCEPT, DETACH)) == [("disk", False)]
    with pytest.raises(nbd.Error):
        disk.read(BLOCK_SIZE)
    replace_nodes(cluster, "agent")
    with pytest.raises(nbd.Error):
        open_disk(cluster, "disk")


def test_a_loss_of_pool_disks_needs_an_option_and_stays_listed(start_cluster):
    cluster = start_cluster(pool_nodes=4, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk", 64 * MIB, "write-through")
    replace_nodes(cluster, *cluster.locate_offset("disk", 0)["pool_nodes"])
    lost_blocks = list_blocks(cluster, "lost", "pool")
    assert 0 < len(lost_blocks) < len(data) // BLOCK_SIZE
    text = cluster.run_command("recover").stdout
    assert ZERO in text and "flushed data" in text and "recent writes" not in text

    for selection in ("disk", "--all"):
        assert get_required_options(cluster, "recover", selection, ACCEPT) == [ZERO]
    cluster.run_command("recover", "disk", ZERO, expected_status=2)
    assert_read_fails(cluster, "disk")
    assert "backup" in cluster.run_command("recover", "disk", ACCEPT, ZERO).stdout
    cluster.wait_for_health()
    contents = open_disk(cluster, "disk").read(len(data))
    assert find_different_blocks(contents, data) == lost_blocks

    # Neither growth, a newer volume, a later loss of caches nor a restart changes the list.
    cluster.run_command("volume", "resize", "disk", "--size", 128 * MIB)
    cluster.run_command("volume", "set", "disk", "--policy", "write-back")
    open_disk(cluster, "disk").write(b"1" * MIB, 64 * MIB)
    create_filled_volume(cluster, "newer")
    replace_nodes(cluster, *cluster.get_node_names("controller"))
    cluster.run_command("recover", "--all", ACCEPT)
    cluster.stop()
    cluster.start()
    assert list_blocks(cluster, "accepted", "pool") == lost_blocks
    assert [volume["name"] for volume in cluster.run_query("recover")["volumes"]] == ["disk"]


def test_a_loss_of_pool_disks_needs_no_option_for_a_volume_without_blocks_on_them(start_cluster):
    cluster = start_cluster(pool_nodes=4)
    data = create_filled_volume(cluster, "disk", BLOCK_SIZE, "write-through")
    pool_names = set(cluster.locate_offset("disk", 0)["pool_nodes"])
    replace_nodes(cluster, *(set(cluster.get_node_names("pool")) - pool_names))
    cluster.run_command("recover", "disk", ACCEPT)
    assert_contents(cluster, "disk", data)
