"""Snapshots through the commands, NBD and the library."""

import concurrent.futures
import ctypes
import errno
import json
import os
import threading
import time

import nbd
import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import run_agent
from library_host import Host, call_function, expect_error, open_handle
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         detach_after_last_request, empty_caches, open_disk, overwrite_volume,
                         run_tool, set_dirty_mark)

SNAPSHOT_DURABLE = 0x1
SNAPSHOT_HELD = 0x2


class SnapshotInfo(ctypes.Structure):
    _fields_ = [("name", ctypes.c_char * 64), ("size", ctypes.c_uint64),
                ("creation_time", ctypes.c_uint64), ("flags", ctypes.c_uint32)]


def get_states(cluster, *volume_names):
    return {row["name"]: row["state"]
            for row in cluster.run_query("snapshot", "list", *volume_names)}


def make_name_array(*names):
    return (ctypes.c_char_p * len(names))(*(name.encode() for name in names)), len(names)


class WriteChain:
    """Alternates between two volumes and hosts, and submits each write after the previous reply.

    Writes cross an extent boundary, and so two slices, unless their number is a multiple of 3.
    """

    BOUNDARY_COUNT = 5

    def __init__(self, index, write_functions):
        self.base_offset = index * (self.BOUNDARY_COUNT + 1) * MIB
        self.write_functions = write_functions
        self.acknowledged_count = 0

    def get_write(self, number):
        """Returns the index of the volume, the offset and the data."""
        offset = self.base_offset + (number // 2 % self.BOUNDARY_COUNT + 1) * MIB - 9 * 512
        return number % 2, offset, (number + 1).to_bytes(8) * 64 * (24 if number % 3 else 8)

    def run(self, stop_event):
        while not stop_event.is_set():
            volume_index, offset, data = self.get_write(self.acknowledged_count)
            self.write_functions[volume_index](offset, data)
            self.acknowledged_count += 1

    def check_prefix(self, images, min_count, max_count):
        """The images must have exactly the first writes: from min_count to max_count of them."""
        size = (self.BOUNDARY_COUNT + 1) * MIB
        regions = [image[self.base_offset:self.base_offset + size] for image in images]
        count = max(int.from_bytes(region[offset:offset + 8])
                    for region in regions for offset in range(0, size, 512))
        assert min_count <= count <= max_count
        expected = [bytearray(size), bytearray(size)]
        for number in range(count):
            volume_index, offset, data = self.get_write(number)
            offset -= self.base_offset
            expected[volume_index][offset:offset + len(data)] = data
        is_equal = regions == expected
        assert is_equal, f"the snapshot differs from the first {count} writes"


@pytest.mark.parametrize("victim_name", ["controller-1", "controller-3"])
def test_group_snapshots_under_load_survive_a_controller_crash(library, start_cluster,
                                                               scratch_directory, victim_name):
    """controller-1 is the planner."""
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    volume_names = ["log", "disk"]
    for name in volume_names:
        cluster.create_volume(name, 24 * MIB)
        set_dirty_mark(cluster, name)
    hosts = [Host(library, cluster.config_path) for _ in range(4)]
    chains = [WriteChain(index, [
        lambda offset, data, disk=open_disk(cluster, "log"): disk.write(data, offset), host.write])
        for index, host in enumerate(hosts)]
    stop_event = threading.Event()
    bounds = {}
    with concurrent.futures.ThreadPoolExecutor(len(chains) + 1) as executor:
        tasks = [executor.submit(chain.run, stop_event) for chain in chains]
        try:
            for index in range(8):
                min_counts = [chain.acknowledged_count for chain in chains]
                creation = executor.submit(cluster.run_command, "snapshot", "create",
                                           *(f"{name}@s{index}" for name in volume_names))
                if index == 3:
                    time.sleep(0.02)
                    cluster.kill_nodes(victim_name)
                creation.result()
                bounds[index] = min_counts, [chain.acknowledged_count + 1 for chain in chains]
                wait_until(lambda: all(chain.acknowledged_count > count + 20
                                       for chain, count in zip(chains, bounds[index][1])),
                           "more writes of each chain")
            cluster.run_command("snapshot", "delete", "log@s1", "disk@s1", "log@s5", "disk@s5")
            for index in (7, 0, 3, 2, 4, 6):
                images = []
                for name in volume_names:
                    image_path = scratch_directory / f"{name}-{index}.img"
                    run_tool("nbdcopy", cluster.get_volume_uri(f"{name}@s{index}"), image_path)
                    images.append(image_path.read_bytes())
                for chain, min_count, max_count in zip(chains, *bounds[index]):
                    chain.check_prefix(images, min_count, max_count)
        finally:
            stop_event.set()
        for task in tasks:
            task.result()
    for host in hosts:
        host.close()


def test_a_snapshot_keeps_its_size_and_contents_and_returns_its_space(cluster):
    old_data = create_filled_volume(cluster, "disk", 4 * MIB)
    [created] = cluster.run_query("snapshot", "create", "disk@old", "--durable")
    assert (created["name"], created["state"], created["size_bytes"]) == (
        "disk@old", "durable", 4 * MIB)
    cluster.run_command("volume", "resize", "disk", "--size", 6 * MIB)
    new_data = overwrite_volume(cluster, "disk")
    cluster.run_command("snapshot", "create", "disk@new")
    open_disk(cluster, "disk").trim(6 * MIB)
    cluster.run_command("volume", "rename", "disk", "other")
    empty_caches(cluster)
    wait_until(lambda: get_states(cluster) == {"other@old": "durable", "other@new": "durable"},
               "durable snapshots")
    assert_contents(cluster, "other@old", old_data)
    assert_contents(cluster, "other@new", new_data)
    assert_contents(cluster, "other", bytes(6 * MIB))
    description = json.loads(run_tool("nbdinfo", "--json", cluster.get_volume_uri("other@old")))
    assert description["exports"][0]["is_read_only"]
    disk = open_disk(cluster, "other@old")
    for submit_request in (lambda: disk.write(bytes(BLOCK_SIZE)), lambda: disk.trim(BLOCK_SIZE)):
        with pytest.raises(nbd.Error) as raised:
            submit_request()
        assert raised.value.errnum == errno.EPERM
    disk.handle.shutdown()
    assert cluster.get_status()["snapshot_bytes"] > 0
    cluster.run_command("snapshot", "delete", "other@old", "other@new")
    wait_until(lambda: cluster.get_status()["snapshot_bytes"] == 0, "the space to return")
    with pytest.raises(nbd.Error, match="other@old"):
        open_disk(cluster, "other@old")


def test_a_diff_has_exactly_the_written_and_trimmed_blocks(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    size = (1 << 40) + 512
    cluster.create_volume("disk", 64 * MIB)
    open_disk(cluster, "disk").write(os.urandom(8 * MIB))
    cluster.run_command("snapshot", "create", "disk@a")
    cluster.run_command("volume", "resize", "disk", "--size", size, "--allow-large-growth")
    disk = open_disk(cluster, "disk")
    disk.write(os.urandom(1024), MIB - 512)
    disk.trim(2 * MIB, 3 * MIB)
    cluster.run_command("snapshot", "create", "disk@b")
    disk.write(os.urandom(BLOCK_SIZE), 5 * MIB)
    disk.write(os.urandom(BLOCK_SIZE), 300 << 30)
    disk.write(os.urandom(512), size - 512)
    cluster.run_command("snapshot", "create", "disk@c")
    cluster.run_command("snapshot", "create", "disk@d")
    disk.write(os.urandom(8 * MIB))
    disk.handle.shutdown()

    def list_changes(base_name, name):
        return [(row["offset"], row["length"]) for row in
                cluster.run_query("snapshot", "diff", f"disk@{base_name}", f"disk@{name}")]

    first_range = (MIB - BLOCK_SIZE, 2 * BLOCK_SIZE)
    last_ranges = [(300 << 30, BLOCK_SIZE), (size - 512, 512)]
    assert list_changes("a", "b") == [first_range, (3 * MIB, 2 * MIB)]
    assert list_changes("b", "c") == [(5 * MIB, BLOCK_SIZE), *last_ranges]
    assert list_changes("c", "d") == []
    cluster.run_command("snapshot", "delete", "disk@b", "disk@c")
    empty_caches(cluster)
    assert list_changes("a", "d") == [first_range, (3 * MIB, 2 * MIB + BLOCK_SIZE), *last_ranges]
    cluster.create_volume("other", MIB)
    cluster.run_command("snapshot", "create", "other@e")
    for names in (("disk@d", "disk@a"), ("disk@a", "disk@a"), ("disk@a", "other@e")):
        assert cluster.get_error("snapshot", "diff", *names)["code"] == "invalid_argument"


def test_a_loss_of_caches_removes_only_cached_snapshots(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.run_command("snapshot", "create", "disk@read")
    assert_contents(cluster, "disk@read", data)
    overwrite_volume(cluster, "disk")
    cluster.run_command("snapshot", "create", "disk@unread")
    assert get_states(cluster) == {"disk@read": "durable", "disk@unread": "cached"}
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    for name in cluster.get_node_names("controller"):
        cluster.start_node(name)
    wait_until(lambda: cluster.run_query("volume", "show", "disk")["has_lost_data"], "the loss")
    assert get_states(cluster) == {"disk@read": "durable"}
    assert cluster.get_error("snapshot", "create", "disk@lost")["code"] == "io_error"
    assert_contents(cluster, "disk@read", data)


def test_refused_requests_change_nothing(cluster):
    cluster.run_command("volume", "create", "a", "b", "--size", MIB)
    cluster.run_command("snapshot", "create", "a@first")
    for name, code in (("a@first", "already_exists"), ("missing@x", "not_found"),
                       ("b@y", "invalid_argument"), ("a", "invalid_argument"),
                       ("a@", "invalid_argument"), ("@x", "invalid_argument"),
                       ("a@x@y", "invalid_argument"), ("a@x y", "invalid_argument"),
                       ("a@" + "x" * 64, "invalid_argument")):
        assert cluster.get_error("snapshot", "create", "b@x", name)["code"] == code, name
    assert cluster.get_error("snapshot", "delete", "a@first", "b@first")["code"] == "not_found"
    assert cluster.get_error("snapshot", "list", "missing")["code"] == "not_found"
    for options in ([], ["--accept-data-loss", "--detach"]):
        assert cluster.get_error("volume", "delete", "b", "a", *options)["options"] == [
            "--with-snapshots"]
    cluster.run_command("snapshot", "hold", "a@first")
    assert cluster.get_error("snapshot", "delete", "a@first", "--detach")["code"] == "in_use"
    assert cluster.get_error("volume", "delete", "a", "--with-snapshots")["code"] == "in_use"
    assert list(get_states(cluster)) == ["a@first"] and cluster.get_volume_names() == ["a", "b"]
    cluster.run_command("snapshot", "release", "a@first")
    cluster.run_command("volume", "delete", "a", "--with-snapshots")
    assert get_states(cluster) == {}


def test_an_attached_snapshot_is_neither_deleted_nor_replaced(cluster):
    create_filled_volume(cluster, "disk", MIB)
    cluster.run_command("snapshot", "create", "disk@nightly")
    disk = open_disk(cluster, "disk@nightly")
    assert len(cluster.run_query("snapshot", "list")[0]["attached_hosts"]) == 1
    assert cluster.get_error("snapshot", "delete", "disk@nightly")["options"] == ["--detach"]
    cluster.run_command("snapshot", "delete", "disk@nightly", "--detach")
    data = overwrite_volume(cluster, "disk")
    cluster.run_command("snapshot", "create", "disk@nightly")
    with pytest.raises(nbd.Error):
        disk.read(BLOCK_SIZE)
    cluster.kill_nodes("agent")
    cluster.start_node("agent")
    with pytest.raises(nbd.Error, match="server policy"):
        open_disk(cluster, "disk@nightly")
    detach_after_last_request(cluster, "disk@nightly")
    assert_contents(cluster, "disk@nightly", data)


@pytest.mark.parametrize("replaces_volume", [False, True])
def test_the_mark_of_a_deleted_host_refuses_a_reused_name_to_later_grants(cluster, replaces_volume):
    def create_snapshot_and_host(host_name):
        cluster.run_command("snapshot", "create", "disk@nightly")
        config_path = cluster.create_host(host_name)
        cluster.run_command("host", "grant", host_name, "disk", "--read-only", "--snapshots")
        return config_path

    cluster.create_volume("disk", MIB)
    with run_agent(create_snapshot_and_host("old")) as get_uri:
        interrupted_disk = Disk(get_uri("disk@nightly"))
    with pytest.raises(nbd.Error):
        interrupted_disk.read(BLOCK_SIZE)
    cluster.run_command("host", "delete", "old", "--detach")
    cluster.run_command("snapshot", "delete", "disk@nightly")
    if replaces_volume:
        cluster.run_command("volume", "delete", "disk")
        cluster.create_volume("disk", MIB)
    with run_agent(create_snapshot_and_host("new")) as get_uri:
        with pytest.raises(nbd.Error, match="server policy"):
            Disk(get_uri("disk@nightly"))
        cluster.run_command("volume", "detach", "disk@nightly")
        assert Disk(get_uri("disk@nightly")).read(MIB) == bytes(MIB)


def test_trims_of_an_empty_volume_between_snapshots_leave_the_pool_usable(start_cluster):
    """The other volume's dirty blocks delay the collection of tombstones."""
    cluster = start_cluster(controllers=2, pool_nodes=2, pool_capacity="200M", slices=16)
    create_filled_volume(cluster, "other", 8 * MIB)
    cluster.create_volume("disk", 2048 * MIB)
    disk = open_disk(cluster, "disk")
    for index in range(6):
        for cookie in [disk.handle.aio_trim(16 * MIB, offset)
                       for offset in range(0, disk.size, 16 * MIB)]:
            disk.wait_for_request(cookie)
        cluster.run_command("snapshot", "create", f"disk@s{index}")
    wait_until(lambda: all(node["capacity_bytes"] > 128 * MIB
                           for node in cluster.get_status()["pool_nodes"]), "the full capacity")
    assert_contents(cluster, "other", overwrite_volume(cluster, "other"))


def test_a_host_needs_a_grant_for_snapshots(cluster):
    data = create_filled_volume(cluster, "disk", MIB)
    cluster.run_command("snapshot", "create", "disk@first")
    config_path = cluster.create_host("web", "disk")

    def get_host_error(*arguments):
        return cluster.get_error("snapshot", *arguments, "--config", config_path)["code"]

    with run_agent(config_path) as get_uri:
        with pytest.raises(nbd.Error, match="server policy"):
            Disk(get_uri("disk@first"))
        assert cluster.run_query("snapshot", "list", "--config", config_path) == []
        assert get_host_error("create", "disk@second") == "permission_denied"
        cluster.run_command("host", "grant", "web", "disk", "--read-only", "--snapshots")
        assert cluster.run_query("host", "show", "web")["snapshot_volumes"] == ["disk"]
        disk = Disk(get_uri("disk@first"))
        assert disk.read(MIB) == data
        assert get_host_error("create", "disk@second") == "permission_denied"
        cluster.run_command("host", "grant", "web", "disk", "--snapshots")
        cluster.run_command("snapshot", "create", "disk@second", "--durable",
                            "--config", config_path)
        assert cluster.run_query("snapshot", "diff", "disk@first", "disk@second",
                                 "--config", config_path) == []
        assert get_host_error("delete", "disk@second") == "permission_denied"
        assert get_host_error("hold", "disk@second") == "permission_denied"
        cluster.run_command("host", "grant", "web", "disk", "--read-only")
        with pytest.raises(nbd.Error) as raised:
            disk.read(BLOCK_SIZE)
        assert raised.value.errnum == errno.EPERM


def test_the_library_creates_lists_reads_and_deletes_snapshots(library, start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk", 2 * MIB)
    host = Host(library, cluster.config_path)
    start_time = time.time_ns()
    call_function(library.symblock_create_snapshots, host.cluster, *make_name_array("disk@a"),
                  SNAPSHOT_DURABLE)
    new_data = os.urandom(2 * MIB)
    host.write(0, new_data)
    call_function(library.symblock_create_snapshots, host.cluster, *make_name_array("disk@b"), 0)
    host.trim(0, MIB)
    cluster.run_command("snapshot", "hold", "disk@a")
    infos = (SnapshotInfo * 2)()
    assert library.symblock_list_snapshots(host.volume, None, 0, None) == 2
    assert library.symblock_list_snapshots(host.volume, infos, 2, None) == 2
    assert [(info.name, info.size, info.flags) for info in infos] == [
        (b"a", 2 * MIB, SNAPSHOT_DURABLE | SNAPSHOT_HELD), (b"b", 2 * MIB, 0)]
    assert start_time <= infos[0].creation_time <= infos[1].creation_time <= time.time_ns()
    with expect_error(errno.EEXIST, "disk@a"):
        call_function(library.symblock_create_snapshots, host.cluster,
                      *make_name_array("disk@a"), 0)
    with expect_error(errno.ENOENT, "disk@c"):
        open_handle(library.symblock_open_volume, host.cluster, b"disk@c")
    for name, expected in ((b"disk@a", data), (b"disk@b", new_data)):
        library.symblock_close_volume(host.volume)
        host.volume = open_handle(library.symblock_open_volume, host.cluster, name)
        assert host.read(0, 2 * MIB) == expected
    with expect_error(errno.EBUSY, "attached"):
        call_function(library.symblock_delete_snapshots, host.cluster, *make_name_array("disk@b"))
    for submit_request in (lambda: host.write(0, bytes(512)), lambda: host.trim(0, 512),
                           host.flush):
        with expect_error(errno.EROFS, "read-only"):
            submit_request()
    with expect_error(errno.ERANGE, "snapshot"):
        host.read(2 * MIB, 512)
    with expect_error(errno.ETXTBSY, "held"):
        call_function(library.symblock_delete_snapshots, host.cluster, *make_name_array("disk@a"))
    cluster.run_command("snapshot", "release", "disk@a")
    call_function(library.symblock_delete_snapshots, host.cluster, *make_name_array("disk@a"))
    cluster.run_command("snapshot", "delete", "disk@b", "--detach")
    with expect_error(errno.ENODEV, "deleted"):
        host.read(0, 512)
    host.close()
