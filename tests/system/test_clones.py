"""Clones through the commands, NBD and the library."""

import errno
import json
import os
import random

from harness import wait_until
from harness.disk import Disk
from host_agent import run_agent
from library_host import Host, call_function, expect_error
from volume_data import (BLOCK_SIZE, MIB, assert_contents, assert_read_fails, create_filled_volume,
                         empty_caches, open_disk, overwrite_volume, run_tool)

SECTOR_SIZE = 512
MAX_LEVEL = 8


def create_clone(cluster, parent_name, clone_name):
    cluster.run_command("snapshot", "create", f"{parent_name}@{clone_name}")
    cluster.run_command("volume", "clone", f"{parent_name}@{clone_name}", clone_name)


def purge_volume(cluster, name):
    cluster.run_command("volume", "delete", name, "--accept-data-loss", "--with-snapshots",
                        "--detach", "--purge")


def change_volume(cluster, name, data, generator):
    """Returns `data` after unaligned writes, trims and zeroings, half of them across slices."""
    data = bytearray(data)
    disk = open_disk(cluster, name)
    for index in range(60):
        length = generator.randrange(1, 40) * SECTOR_SIZE
        offset = (generator.randrange(1, len(data) // MIB) * MIB - SECTOR_SIZE if index % 2
                  else generator.randrange((len(data) - length) // SECTOR_SIZE) * SECTOR_SIZE)
        contents = os.urandom(length) if index % 3 == 0 else bytes(length)
        if index % 3 == 0:
            disk.write(contents, offset)
        elif index % 3 == 1:
            disk.trim(length, offset)
        else:
            disk.handle.zero(length, offset)
        data[offset:offset + length] = contents
    disk.handle.flush()
    return bytes(data)


def list_allocated_ranges(cluster, name):
    rows = json.loads(run_tool("nbdinfo", "--json", "--map", cluster.get_volume_uri(name)))
    return [(row["offset"], row["length"]) for row in rows if row["type"] == 0]


def sum_pool_field(cluster, field):
    return sum(node[field] for node in cluster.get_status()["pool_nodes"])


def test_all_levels_keep_their_contents_through_failures_and_deletions(start_cluster):
    cluster = start_cluster(controllers=4, destage_age="1s")
    generator = random.Random(1)
    initial_bytes = sum_pool_field(cluster, "used_bytes")
    contents = {"level-0": create_filled_volume(cluster, "level-0", 8 * MIB)}
    for level in range(1, MAX_LEVEL + 1):
        parent_name, name = f"level-{level - 1}", f"level-{level}"
        create_clone(cluster, parent_name, name)
        if level == 3:
            cluster.destroy_nodes("controller-2")
        if level == 5:
            cluster.destroy_nodes("pool-1")
            cluster.start_node("pool-1")
        contents[name] = change_volume(cluster, name, contents[parent_name], generator)
        contents[parent_name] = change_volume(cluster, parent_name, contents[parent_name],
                                              generator)
    cluster.run_command("snapshot", "create", "level-8@last")
    error = cluster.get_error("volume", "clone", "level-8@last", "level-9")
    assert error["code"] == "no_space" and "level 9, and the limit is 8" in error["message"]
    cluster.start_node("controller-2")
    cluster.wait_for_health()
    cluster.destroy_nodes("pool-2")
    for name, data in contents.items():
        assert_contents(cluster, name, data)
    cluster.start_node("pool-2")
    cluster.wait_for_health()

    cluster.run_command("snapshot", "delete", "level-6@level-7")
    for level in (3, 0, 7, 1, 5, 2, 4):
        purge_volume(cluster, f"level-{level}")
    empty_caches(cluster)
    assert cluster.get_volume_names() == ["level-6", "level-8"]
    for name in ("level-6", "level-8"):
        assert_contents(cluster, name, contents[name])
        purge_volume(cluster, name)
    wait_until(lambda: sum_pool_field(cluster, "used_bytes") <= initial_bytes + MIB // 4,
               "the space of all ancestors to be free")


def test_a_thousand_clones_take_no_space_and_share_one_cached_image(cluster):
    data = create_filled_volume(cluster, "image", 4 * MIB)
    cluster.run_command("snapshot", "create", "image@v1")
    names = [f"vm-{index}" for index in range(1000)]
    cluster.run_command("volume", "clone", "image@v1", *names)
    empty_caches(cluster)
    for name in names[::25]:
        assert_contents(cluster, name, data)
    assert len(data) <= sum_pool_field(cluster, "read_bytes_total") < 2 * len(data)
    rows = [row for row in cluster.run_query("volume", "list") if row["name"] != "image"]
    assert {(row["used_bytes"], row["parent"], row["clone_level"], row["size_bytes"])
            for row in rows} == {(0, "image@v1", 1, len(data))}
    assert cluster.run_query("snapshot", "list")[0]["clone_count"] == len(rows) == 1000

    overwrite_volume(cluster, "image")
    open_disk(cluster, "image").handle.flush()
    purge_volume(cluster, "image")
    wait_until(lambda: cluster.run_query("volume", "show", "vm-1")["purged_ancestor_bytes"]
               == len(data), "the pool to drop the blocks that no clone reads")
    assert cluster.run_query("volume", "show", "vm-1")["parent"] is None
    assert_contents(cluster, "vm-1", data)


def test_block_status_long_trims_resizes_and_diffs_of_a_clone(cluster):
    size = 1024 * MIB + SECTOR_SIZE
    cluster.create_volume("image", size)
    image = open_disk(cluster, "image")
    data = os.urandom(2 * BLOCK_SIZE)
    for offset in (0, 300 * MIB, 700 * MIB):
        image.write(data, offset)
    image.write(data[:SECTOR_SIZE], size - SECTOR_SIZE)
    cluster.run_command("snapshot", "create", "image@v1")
    cluster.run_command("volume", "resize", "image", "--size", 2048 * MIB)
    open_disk(cluster, "image").write(data, size)
    cluster.run_command("volume", "clone", "image@v1", "clone")
    assert list_allocated_ranges(cluster, "clone") == [
        (0, len(data)), (300 * MIB, len(data)), (700 * MIB, len(data)), (1024 * MIB, SECTOR_SIZE)]

    cluster.run_command("snapshot", "create", "clone@before")
    cluster.run_command("volume", "resize", "clone", "--size", 2048 * MIB)
    clone = open_disk(cluster, "clone")
    assert clone.read(len(data), 1024 * MIB) == data[:SECTOR_SIZE].ljust(len(data), b"\0")
    clone.trim(500 * MIB, 100 * MIB)
    clone.write(data[:SECTOR_SIZE], BLOCK_SIZE)
    clone.write(data, 1500 * MIB)
    cluster.run_command("snapshot", "create", "clone@after", "--durable")
    empty_caches(cluster)
    assert list_allocated_ranges(cluster, "clone@after") == [
        (0, len(data)), (700 * MIB, len(data)), (1024 * MIB, BLOCK_SIZE), (1500 * MIB, len(data))]
    assert open_disk(cluster, "clone@after").read(len(data), 300 * MIB) == bytes(len(data))
    assert open_disk(cluster, "clone@before").read(len(data), 300 * MIB) == data
    assert [(row["offset"], row["length"])
            for row in cluster.run_query("snapshot", "diff", "clone@before", "clone@after")] == [
        (BLOCK_SIZE, BLOCK_SIZE), (300 * MIB, MIB), (1500 * MIB, len(data))]


def test_rollbacks_of_a_clone_and_of_its_parent(cluster):
    generator = random.Random(2)
    first_data = create_filled_volume(cluster, "image", 4 * MIB)
    cluster.run_command("snapshot", "create", "image@first")
    inherited_data = change_volume(cluster, "image", first_data, generator)
    create_clone(cluster, "image", "clone")
    cluster.run_command("snapshot", "create", "clone@unchanged")
    changed_data = change_volume(cluster, "clone", inherited_data, generator)
    cluster.run_command("snapshot", "create", "clone@changed")
    cluster.run_command("volume", "rollback", "image@first", "--accept-data-loss")
    for name, data in (("unchanged", inherited_data), ("changed", changed_data)):
        cluster.run_command("volume", "rollback", f"clone@{name}", "--accept-data-loss")
        assert_contents(cluster, "clone", data)
    assert_contents(cluster, "image", first_data)


def test_a_host_uses_a_clone_without_access_to_its_parent(library, cluster):
    data = create_filled_volume(cluster, "disk", MIB)
    cluster.run_command("snapshot", "create", "disk@v1")
    administrator = Host(library, cluster.config_path)
    call_function(library.symblock_clone_volume, administrator.cluster, b"disk@v1", b"clone")
    with expect_error(errno.EEXIST, "already exists"):
        call_function(library.symblock_clone_volume, administrator.cluster, b"disk@v1", b"clone")
    administrator.close()

    config_path = cluster.create_host("guest", "clone")
    with run_agent(config_path) as get_uri:
        assert Disk(get_uri("clone")).read(MIB) == data
    assert cluster.run_query("--config", config_path, "volume", "show", "clone")["parent"] is None
    assert cluster.get_error("--config", config_path, "volume", "clone", "disk@v1",
                             "other")["code"] == "permission_denied"
    for arguments, code in [(("disk", "other"), "invalid_argument"),
                            (("disk@v2", "other"), "not_found"),
                            (("disk@v1", "other", "a@b"), "invalid_argument"),
                            (("disk@v1", "other", "other"), "invalid_argument"),
                            (("disk@v1", "other", "disk"), "already_exists")]:
        assert cluster.get_error("volume", "clone", *arguments)["code"] == code
    assert cluster.get_volume_names() == ["clone", "disk"]


def test_recover_warns_of_a_clone_whose_purged_parent_has_lost_data(start_cluster):
    cluster = start_cluster(pool_nodes=2)
    create_filled_volume(cluster, "image", MIB)
    create_clone(cluster, "image", "clone")
    purge_volume(cluster, "image")
    assert "inherit" not in cluster.run_command("recover").stderr
    empty_caches(cluster)
    cluster.destroy_nodes("pool-1", "pool-2")
    for name in ("pool-1", "pool-2"):
        cluster.start_node(name)
    wait_until(lambda: cluster.run_query("volume", "show", "clone")["has_lost_data"], "the loss")
    result = cluster.run_command("recover", "--all", "--accept-data-loss", "--zero-lost-data")
    assert "even after the loss is accepted: clone" in result.stderr
    assert_read_fails(cluster, "clone")
