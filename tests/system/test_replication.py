"""Replication between two clusters, with the commands of docs/replication.md."""

import contextlib
import errno
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import time

import nbd
import pytest

from documented_commands import add_binary_to_path, find_code_block, run_recipe
from harness import find_binary, wait_until
from library_host import Host, expect_error
from node_metrics import list_values
from test_pool_space import SMALL_POOL, fill_pool
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         detach_after_last_request, open_disk, overwrite_volume, run_tool)

SMALL_CLUSTER = {"controllers": 2, "pool_nodes": 2}
COUNTER_FORMAT = "<Q"
# A copy of 16 MiB then takes a minute.
SLOW_BANDWIDTH = "256K"


class Link:
    """The replication of the schedule "hourly" in one direction."""

    def __init__(self, source, target):
        self.source = source
        self.target = target
        self.arguments = ["replicate", "hourly", "--target-config", str(target.config_path)]

    def create_schedule(self, *volume_names, interval="8760h", keep_count=3):
        self.source.run_command("schedule", "create", "hourly", *volume_names, "--every", interval,
                                "--keep", keep_count)

    def create_snapshot(self, name):
        [schedule] = self.source.run_query("schedule", "list")
        self.source.run_command("snapshot", "create",
                                *(f"{volume}@{name}" for volume in schedule["volumes"]))

    def run_round(self, *options):
        return self.source.run_query(*self.arguments, "--once", *options)

    def get_error(self, *options):
        return self.source.get_error(*self.arguments, "--once", *options)

    def send_snapshot(self, name, *options):
        self.create_snapshot(name)
        result = self.run_round("--snapshot", name, *options)
        self.assert_copies(name)
        return result

    def assert_copies(self, snapshot_name):
        [schedule] = self.source.run_query("schedule", "list")
        for name in schedule["volumes"]:
            export_name = f"{name}@{snapshot_name}"
            assert get_failover_snapshot(self.target, name) == export_name
            assert_contents(self.target, export_name, read_export(self.source, export_name))

    @contextlib.contextmanager
    def run_replicator(self, *options):
        with subprocess.Popen([find_binary(), *self.arguments, *options], text=True,
                              env=self.source.get_environment(), stdout=subprocess.DEVNULL,
                              stderr=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextlib.contextmanager
    def run_slow_round(self, volume_name, *options):
        """Yields once the replicator has written to the volume, and cannot finish."""
        def count_records():
            return sum(sum(list_values(self.target, name, role="controller"))
                       for name in ("mirrored_records_total", "write_through_records_total"))

        set_bandwidth(self.target, volume_name, SLOW_BANDWIDTH)
        record_count = count_records()
        with self.run_replicator(*options) as process:
            wait_until(lambda: count_records() > record_count, "the first write of the round")
            yield process
        set_bandwidth(self.target, volume_name, 0)


@pytest.fixture
def link(start_cluster):
    return Link(start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_CLUSTER))


def set_bandwidth(cluster, volume_name, bandwidth):
    cluster.run_command("volume", "set", volume_name, "--max-bandwidth", bandwidth)


def read_export(cluster, name):
    disk = open_disk(cluster, name)
    data = disk.read(disk.size)
    disk.handle.shutdown()
    return data


def get_failover_snapshot(cluster, volume_name):
    return cluster.run_query("volume", "show", volume_name)["failover_snapshot"]


def list_snapshot_names(cluster, volume_name):
    return [row["snapshot"] for row in cluster.run_query("snapshot", "list", volume_name)]


def link_client_files(directory, main, standby):
    for name, cluster in (("main.toml", main), ("standby.toml", standby)):
        (directory / name).unlink(missing_ok=True)
        (directory / name).symlink_to(cluster.config_path)


def run_documented_commands(text, directory):
    """`directory` has been passed to link_client_files."""
    return run_recipe(find_code_block("replication.md", text), cwd=directory,
                      env=add_binary_to_path(os.environ))


@contextlib.contextmanager
def run_dependent_writes(cluster):
    """Writes and trims at random, and then a counter to "log" and to "data", in that order."""
    is_stopping = threading.Event()
    errors = []

    def write_until_stopped():
        try:
            disks = [open_disk(cluster, name) for name in ("log", "data")]
            counter = 0
            while not is_stopping.wait(0.002):
                counter += 1
                for disk in disks:
                    length = random.randrange(1, 256) * 512
                    offset = random.randrange(1, (disk.size - length) // 512) * 512
                    if random.random() < 0.3:
                        disk.trim(length, offset)
                    else:
                        disk.write(random.randbytes(length), offset)
                    disk.write(struct.pack(COUNTER_FORMAT, counter).ljust(512, b"\0"))
            for disk in disks:
                disk.handle.shutdown()
        except (nbd.Error, TimeoutError) as error:
            errors.append(error)

    thread = threading.Thread(target=write_until_stopped)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
    assert not errors


def test_failover_and_failback_under_load_and_through_crashes(start_cluster, scratch_directory):
    main, standby = start_cluster(), start_cluster(destage_age=LONG_DESTAGE_AGE)
    link_client_files(scratch_directory, main, standby)
    link = Link(main, standby)
    create_filled_volume(main, "data", 16 * MIB + 512)
    create_filled_volume(main, "log", 4 * MIB)
    for name in ("data", "log"):
        open_disk(main, name).write(bytes(512))
    run_documented_commands("--every 1h --keep 48\nsymblock --config main.toml", scratch_directory)
    link.assert_copies(list_snapshot_names(standby, "data")[0])
    main.run_command("schedule", "set", "hourly", "--every", "1s", "--keep", 200)

    def wait_for_round():
        previous = get_failover_snapshot(standby, "data")
        wait_until(lambda: get_failover_snapshot(standby, "data") != previous, "a round")
        name = get_failover_snapshot(standby, "data").partition("@")[2]
        main.run_command("snapshot", "hold", f"data@{name}", f"log@{name}")

    with run_dependent_writes(main):
        for cluster, victim_name in ((main, "controller-1"), (standby, "controller-2")):
            with link.run_replicator():
                wait_for_round()
                set_bandwidth(standby, "data", SLOW_BANDWIDTH)
                wait_until(lambda: standby.run_query("volume", "show", "data")["throttled_percent"],
                           "a round that waits for its limit")
                cluster.kill_nodes(victim_name)
                set_bandwidth(standby, "data", 0)
                wait_for_round()
            cluster.start_node(victim_name)
            cluster.wait_for_health()
        for _ in range(12):
            with link.run_replicator() as process, contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(random.uniform(0.05, 0.6))
                pytest.fail(process.stderr.read())
        with link.run_replicator(), link.run_replicator():
            wait_for_round()
            wait_for_round()
    overwrite_volume(main, "data")
    with link.run_slow_round("data"):
        pass
    main.run_command("schedule", "set", "hourly", "--every", "1h")

    snapshot_names = {*list_snapshot_names(standby, "data")} & {*list_snapshot_names(main, "data")}
    assert len(snapshot_names) >= 6
    for snapshot_name in snapshot_names:
        counters = []
        for name in (f"log@{snapshot_name}", f"data@{snapshot_name}"):
            data = read_export(main, name)
            assert_contents(standby, name, data)
            counters += struct.unpack_from(COUNTER_FORMAT, data)
        assert counters[0] - counters[1] in (0, 1)
    failover_data = {name: read_export(main, get_failover_snapshot(standby, name))
                     for name in ("data", "log")}

    interrupted_disk = open_disk(main, "data")
    main.kill_nodes(*main.get_node_names())
    del interrupted_disk
    run_documented_commands("failover_snapshot", scratch_directory)
    for name, data in failover_data.items():
        assert_contents(standby, name, data)
    disk = open_disk(standby, "log")
    disk.write(os.urandom(MIB), MIB)
    disk.trim(MIB, 3 * MIB)
    disk.handle.shutdown()
    main.start()
    assert link.get_error()["options"] == ["--accept-data-loss"]
    with link.run_replicator() as process:
        assert "is not a replica" in process.communicate(timeout=120)[1] and process.returncode == 1

    run_documented_commands("--config standby.toml schedule create", scratch_directory)
    reverse_link = Link(standby, main)
    reverse_link.assert_copies(get_failover_snapshot(main, "data").partition("@")[2])
    assert link.get_error()["code"] == "permission_denied"
    open_disk(standby, "data").write(os.urandom(MIB), 5 * MIB)
    final_data = {name: read_export(standby, name) for name in ("data", "log")}
    output = run_documented_commands("snapshot=switch", scratch_directory)
    with pytest.raises(nbd.Error, match="server policy"):
        open_disk(main, "data")
    for name in ("data", "log"):
        detach_after_last_request(main, name)
    assert re.search(r"^copied +1(\.0+)? MiB$", output, re.MULTILINE), output
    for name, data in final_data.items():
        assert_contents(main, name, data)
    overwrite_volume(main, "log")
    assert link.send_snapshot("last")["copied_bytes"] <= 4 * MIB


def test_repeated_planned_failovers_lose_no_write(link, scratch_directory):
    for name in ("data", "log"):
        link.source.create_volume(name, MIB)
    link.create_schedule("data", "log")
    link.run_round()
    for _ in range(2):
        second = int(time.time())
        wait_until(lambda: int(time.time()) != second, "another snapshot name")
        data = overwrite_volume(link.source, "data")
        link = Link(link.target, link.source)
        link.create_schedule("data", "log")
        link_client_files(scratch_directory, main=link.source, standby=link.target)
        run_documented_commands("snapshot=switch", scratch_directory)
        assert_contents(link.source, "data", data)
        assert link.target.run_query("volume", "show", "data")["is_replica"]


def test_a_failback_overwrites_no_volume_of_another_name(link):
    main, standby = link.source, link.target
    create_filled_volume(main, "disk", MIB)
    link.create_schedule("disk")
    link.send_snapshot("first")
    standby.run_command("volume", "rollback", "disk@first", "--accept-data-loss")
    reverse_link = Link(standby, main)
    reverse_link.create_schedule("disk")
    data = overwrite_volume(main, "disk")
    main.run_command("volume", "rename", "disk", "kept")
    assert "rename it to 'disk'" in reverse_link.get_error("--accept-data-loss",
                                                           "--detach")["message"]
    assert_contents(main, "kept", data)

    # The cluster is set up anew from its files, and its first volume gets the ID of "disk".
    main.destroy()
    for name in main.get_node_names("controller"):
        shutil.rmtree(main.directory / name)
    main.start()
    data = create_filled_volume(main, "unrelated", MIB)
    reverse_link.send_snapshot("second", "--accept-data-loss", "--detach")
    assert_contents(main, "unrelated", data)


def test_a_source_from_an_older_copy_overwrites_no_unrelated_replica(link, scratch_directory):
    source, target = link.source, link.target
    create_filled_volume(source, "disk", MIB)
    link.create_schedule("disk")
    link.send_snapshot("first")
    source.stop()
    copy_directory = scratch_directory / "copy"
    run_tool("cp", "--archive", "--sparse=always", source.directory, copy_directory)
    source.start()
    data = create_filled_volume(source, "orders", MIB)
    source.run_command("schedule", "set", "hourly", "--add", "orders")
    link.send_snapshot("second")
    source.destroy()
    shutil.rmtree(source.directory)
    shutil.move(copy_directory, source.directory)
    source.start()
    assert "already has the snapshot 'first'" in link.get_error("--accept-data-loss")["message"]

    # It gets the name and the ID of the lost volume.
    create_filled_volume(source, "orders", MIB)
    source.run_command("schedule", "set", "hourly", "--add", "orders")
    link.create_snapshot("third")
    error = link.get_error("--snapshot", "third", "--accept-data-loss")
    assert "'orders' is not a copy of the source's present volume" in error["message"]
    target.run_command("volume", "rename", "orders", "kept")
    link.run_round("--snapshot", "third", "--accept-data-loss")
    link.assert_copies("third")
    assert_contents(target, "kept@second", data)


def test_an_undeleted_volume_keeps_its_base(link):
    source = link.source
    for name in ("data", "log"):
        source.create_volume(name, MIB)
    link.create_schedule("data", "log", keep_count=1)
    base_name = link.run_round()["snapshot"]
    source.run_command("volume", "delete", "log", "--accept-data-loss", "--with-snapshots")
    source.run_command("snapshot", "create", "data@second")
    link.run_round("--snapshot", "second")
    source.run_command("volume", "undelete", "log")
    source.run_command("schedule", "set", "hourly", "--every", "1s")
    wait_until(lambda: base_name not in list_snapshot_names(source, "data"), "an expiration")
    link.run_round()


def test_an_interrupted_failover_still_names_its_snapshot(link):
    target = link.target
    data = create_filled_volume(link.source, "disk")
    link.create_schedule("disk")
    link.send_snapshot("first")
    target.run_command("volume", "rollback", "disk@first", "--accept-data-loss")
    assert get_failover_snapshot(target, "disk") is None
    overwrite_volume(target, "disk")
    link.run_round("--snapshot", "first", "--accept-data-loss", "--detach")
    arguments = ["volume", "rollback", "disk@first", "--accept-data-loss"]
    set_bandwidth(target, "disk", SLOW_BANDWIDTH)
    with subprocess.Popen([find_binary(), *arguments], env=target.get_environment()) as process:
        wait_until(lambda: target.run_query("volume", "show", "disk")["is_rolling_back"],
                   "the failover to begin")
        process.kill()
    assert get_failover_snapshot(target, "disk") == "disk@first"
    set_bandwidth(target, "disk", 0)
    target.run_command(*arguments)
    assert_contents(target, "disk", data)


def test_an_interrupted_round_resumes_toward_a_newer_snapshot(link):
    source, target = link.source, link.target
    source.create_volume("disk", 32 * MIB)
    open_disk(source, "disk").write(os.urandom(MIB) + bytes(MIB), 20 * MIB)
    link.create_schedule("disk")
    link.run_round()
    assert target.run_query("volume", "show", "disk")["used_bytes"] <= MIB
    first_snapshot = get_failover_snapshot(target, "disk")
    open_disk(source, "disk").write(os.urandom(16 * MIB))
    link.create_snapshot("interrupted")
    with link.run_slow_round("disk", "--once", "--snapshot", "interrupted"):
        assert source.get_error("snapshot", "delete", "disk@interrupted")["code"] == "in_use"
    assert get_failover_snapshot(target, "disk") == first_snapshot

    # Once the pool has collected the tombstones, the source lists no change of these blocks.
    source.run_command("schedule", "set", "hourly", "--end-replication")
    source.run_command("snapshot", "delete", "disk@interrupted")
    open_disk(source, "disk").trim(16 * MIB)
    assert link.send_snapshot("next")["copied_bytes"] > 0
    assert link.send_snapshot("same")["copied_bytes"] == 0
    assert link.run_round("--snapshot", "same")["copied_bytes"] == 0
    assert link.get_error("--snapshot", "next")["code"] == "not_found"


def test_the_changes_of_both_sides_are_merged_across_several_listings(link):
    source, target = link.source, link.target
    source.create_volume("disk", "1T")
    link.create_schedule("disk")
    snapshot_name = link.run_round()["snapshot"]
    refusal = target.get_error("volume", "rollback", f"disk@{snapshot_name}")
    assert "ends its replication" in refusal["message"]
    assert "ends its replication" in target.get_error("volume", "reopen", "disk")["message"]
    target.run_command("volume", "rollback", f"disk@{snapshot_name}", "--accept-data-loss")
    # The source's first listing ends after 1,024 extents, within this range.
    target_disk = open_disk(target, "disk")
    for offset in (1023 * MIB, 1 << 39):
        target_disk.write(os.urandom(2 * MIB), offset)
    target_disk.handle.shutdown()
    disk = open_disk(source, "disk")
    for extent in range(1100):
        cookies = [disk.submit_write(os.urandom(BLOCK_SIZE), extent * MIB + index * 2 * BLOCK_SIZE)
                   for index in range(17)]
        for cookie in cookies:
            disk.wait_for_request(cookie)
    link.create_snapshot("new")
    result = link.run_round("--snapshot", "new", "--accept-data-loss", "--detach")
    assert result["copied_bytes"] == 1098 * 17 * BLOCK_SIZE + 4 * MIB
    replica = open_disk(target, "disk@new")
    ranges = [(33 * BLOCK_SIZE, extent * MIB) for extent in range(1100)]
    assert [offset for length, offset in [*ranges, (2 * MIB, 1023 * MIB), (2 * MIB, 1 << 39)]
            if replica.read(length, offset) != disk.read(length, offset)] == []


def test_a_newer_round_or_a_failover_stops_a_paused_replicator(link):
    source, target = link.source, link.target
    create_filled_volume(source, "disk")
    link.create_schedule("disk")
    link.run_round()
    for name, message in (("second", "another process"), ("third", "failed over")):
        overwrite_volume(source, "disk")
        link.create_snapshot(f"stale-{name}")
        with link.run_slow_round("disk", "--once", "--snapshot", f"stale-{name}") as process:
            process.send_signal(signal.SIGSTOP)
            set_bandwidth(target, "disk", 0)
            if name == "second":
                data = overwrite_volume(source, "disk")
                link.send_snapshot(name)
            else:
                target.run_command("volume", "rollback", "disk@second", "--accept-data-loss")
            process.send_signal(signal.SIGCONT)
            assert message in process.communicate(timeout=120)[1]
    assert_contents(target, "disk", data)
    assert list_snapshot_names(target, "disk")[1:] == ["second"]


def test_replicas_follow_the_changes_of_their_sources(link):
    source, target = link.source, link.target
    create_filled_volume(source, "a", 2 * MIB + 512)
    create_filled_volume(source, "b", MIB, "write-through")
    link.create_schedule("a", "b", keep_count=2)
    link.send_snapshot("first")
    assert target.run_query("volume", "show", "b")["policy"] == "write-through"
    source.run_command("volume", "resize", "a", "--size", 3 * MIB)
    open_disk(source, "a").write(os.urandom(MIB), 2 * MIB)
    assert link.send_snapshot("grown")["copied_bytes"] == MIB
    source.run_command("volume", "rollback", "a@first", "--accept-data-loss")
    link.send_snapshot("rolled-back")
    assert list_snapshot_names(target, "a") == ["grown", "rolled-back"]
    target.run_command("snapshot", "hold", "a@grown")

    for old_name, new_name in (("a", "c"), ("b", "a"), ("c", "b")):
        source.run_command("volume", "rename", old_name, new_name)
    link.create_snapshot("swapped")
    assert "unused name" in link.get_error("--snapshot", "swapped")["message"]
    target.run_command("volume", "rename", "a", "spare")
    assert link.run_round("--snapshot", "swapped")["copied_bytes"] == 0
    link.assert_copies("swapped")
    assert list_snapshot_names(target, "b") == ["grown", "rolled-back", "swapped"]

    source.run_command("volume", "clone", "b@grown", "clone")
    source.run_command("schedule", "set", "hourly", "--add", "clone", "--remove", "b")
    assert "lacks volume 'clone'" in link.get_error()["message"]
    link.send_snapshot("joined")
    assert get_failover_snapshot(target, "b") == "b@swapped"
    source.run_command("snapshot", "delete", "b@swapped")

    source.run_command("volume", "delete", "a", "--accept-data-loss", "--with-snapshots")
    create_filled_volume(source, "a", MIB)
    source.run_command("schedule", "set", "hourly", "--add", "a")
    link.create_snapshot("recreated")
    error = link.get_error("--snapshot", "recreated", "--accept-data-loss")
    assert error["code"] == "already_exists"
    target.run_command("volume", "delete", "a", "--accept-data-loss", "--with-snapshots")
    link.run_round("--snapshot", "recreated")
    link.assert_copies("recreated")


def test_guards_protect_the_target(library, link):
    source, target = link.source, link.target
    create_filled_volume(source, "disk", MIB)
    unrelated_data = create_filled_volume(target, "disk", MIB)
    assert link.get_error()["code"] == "not_found"
    assert source.get_error(*link.arguments)["code"] == "not_found"
    link.create_schedule("disk")
    assert Link(source, source).get_error()["code"] == "invalid_argument"
    assert link.get_error("--config", source.create_host("web"))["code"] == "permission_denied"
    assert source.get_error(*link.arguments, "--accept-data-loss", expected_status=2)
    assert source.get_error(*link.arguments, "--once", "--snapshot", "", expected_status=2)
    assert link.get_error("--accept-data-loss", "--detach")["code"] == "already_exists"
    target.run_command("volume", "rename", "disk", "unrelated")
    link.send_snapshot("first")
    assert_contents(target, "unrelated", unrelated_data)

    with pytest.raises(nbd.Error, match="server policy"):
        open_disk(target, "disk")
    with expect_error(errno.EBUSY, "is a replica"):
        Host(library, target.config_path)
    for arguments in (["volume", "resize", "disk", "--size", "2M"],
                      ["snapshot", "create", "disk@own"], ["snapshot", "delete", "disk@first"]):
        assert target.get_error(*arguments)["code"] == "in_use"
    assert target.get_status()["health"] == "ok"
    host_path = target.create_host("web", "disk")
    target.run_command("volume", "clone", "disk@first", "rehearsal")
    assert_contents(target, "rehearsal", read_export(source, "disk@first"))
    source.run_command("schedule", "create", "other", "disk", "--every", "1h", "--keep", 1)
    error = source.get_error("replicate", "other", *link.arguments[2:], "--once")
    assert "already replicates" in error["message"]
    source.run_command("schedule", "delete", "other")

    # A snapshot with the base's name has other data.
    source.run_command("schedule", "set", "hourly", "--end-replication")
    source.run_command("snapshot", "delete", "disk@first")
    overwrite_volume(source, "disk")
    link.create_snapshot("first")
    link.create_snapshot("second")
    assert "which the source lacks" in link.get_error("--snapshot", "second")["message"]
    assert link.get_error("--snapshot", "first", "--accept-data-loss")["code"] == "unavailable"
    link.run_round("--snapshot", "second", "--accept-data-loss")
    link.assert_copies("second")

    target.run_command("volume", "rollback", "disk@second", "--accept-data-loss")
    host = Host(library, host_path)
    assert host.read(0, MIB) == read_export(source, "disk@second")
    host.close()
    target.run_command("volume", "resize", "disk", "--size", 2 * MIB)
    data = overwrite_volume(target, "disk")
    link.create_snapshot("third")
    assert link.get_error("--snapshot", "third")["options"] == ["--accept-data-loss"]
    assert "resize" in link.get_error("--snapshot", "third", "--accept-data-loss")["message"]
    source.run_command("volume", "resize", "disk", "--size", 2 * MIB)
    link.create_snapshot("fourth")
    disk = open_disk(target, "disk")
    assert link.get_error("--snapshot", "fourth", "--accept-data-loss")["options"] == ["--detach"]
    assert disk.read(2 * MIB) == data
    link.run_round("--snapshot", "fourth", "--accept-data-loss", "--detach")
    link.assert_copies("fourth")
    # The client whose requests fail is still connected.
    link.send_snapshot("fifth")
    target.run_command("volume", "rollback", "disk@fifth", "--accept-data-loss")
    with pytest.raises(nbd.Error):
        disk.write(os.urandom(BLOCK_SIZE))
    assert any("--accept-data-loss" in row["request"] and row["request"].startswith("replicate")
               for row in target.run_query("audit", "list"))


def test_held_snapshots_outlast_their_retention_and_the_lag_is_reported(link):
    source, target = link.source, link.target
    create_filled_volume(source, "disk")
    link.create_schedule("disk", keep_count=1)
    base_name = link.run_round()["snapshot"]
    overwrite_volume(source, "disk")
    source.run_command("schedule", "set", "hourly", "--every", "1s")
    wait_until(lambda: len(list_snapshot_names(source, "disk")) > 1, "a run")
    with link.run_slow_round("disk", "--once") as process:
        held_names = set(list_snapshot_names(source, "disk"))
        wait_until(lambda: len(held_names & set(list_snapshot_names(source, "disk"))) <= 2
                   and source.run_query("schedule", "list")[0]["replication_lag_seconds"] >= 4,
                   "expirations")
        assert max(list_values(source, "cluster_replication_lag_seconds")) >= 4
        set_bandwidth(target, "disk", 0)
        assert process.wait(120) == 0
    [name] = list_snapshot_names(target, "disk")
    link.assert_copies(name)
    wait_until(lambda: base_name not in list_snapshot_names(source, "disk"), "the base to expire")
    source.run_command("schedule", "set", "hourly", "--end-replication")
    wait_until(lambda: name not in list_snapshot_names(source, "disk"), "the expiration")


def test_the_replicator_repeats_a_failed_round(link):
    create_filled_volume(link.source, "disk", MIB)
    link.target.create_volume("disk", MIB)
    link.create_schedule("disk")
    with link.run_replicator() as process:
        assert re.search("rename or delete it; the next attempt", process.stderr.readline())
        link.target.run_command("volume", "delete", "disk")
        line = next(line for line in process.stderr if "warning" not in line)
        link.assert_copies(re.match(r"the target has (\S+): copied 1", line)[1])
        link.source.run_command("schedule", "delete", "hourly")
        assert process.wait(120) == 1


def destroy_and_restart_nodes(cluster, role):
    names = cluster.get_node_names(role)
    cluster.destroy_nodes(*names)
    for name in names:
        cluster.start_node(name)
    wait_until(lambda: cluster.run_query("volume", "show", "disk")["has_lost_data"]
               and cluster.get_status()["slices"]["without_home"] == 0, "the loss")


def test_the_target_loses_its_caches_and_fills_up(start_cluster):
    target = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE, **SMALL_POOL)
    link = Link(start_cluster(**SMALL_CLUSTER), target)
    first_data = create_filled_volume(link.source, "disk")
    link.create_schedule("disk")
    link.send_snapshot("first")
    overwrite_volume(link.source, "disk")
    link.create_snapshot("second")
    for accepts_loss in (True, False):
        with link.run_slow_round("disk", "--once", "--snapshot", "second") as process:
            wait_until(lambda: any(list_values(target, "dirty_bytes")), "a cached write")
            destroy_and_restart_nodes(target, "controller")
            if accepts_loss:
                target.run_command("recover", "disk", "--accept-data-loss")
            set_bandwidth(target, "disk", 0)
            assert process.wait(120) == 1
        assert_contents(target, "disk@first", first_data)
        target.wait_for_health("ok" if accepts_loss else "offline")
    link.run_round("--snapshot", "second")
    link.assert_copies("second")

    fill_pool(target)[0].handle.shutdown()
    overwrite_volume(link.source, "disk")
    link.create_snapshot("third")
    assert link.get_error("--snapshot", "third")["code"] == "no_space"
    link.assert_copies("second")
    open_disk(target, "filler").trim(256 * MIB)
    wait_until(lambda: link.source.run_command(*link.arguments, "--once", "--snapshot", "third",
                                               expected_status=None).returncode == 0, "free space")
    link.assert_copies("third")


def test_a_lost_pool_causes_a_full_copy_only_toward_the_loss(link):
    source, target = link.source, link.target
    data = create_filled_volume(source, "disk")
    link.create_schedule("disk")
    link.send_snapshot("first")
    target.wait_for_destage()
    destroy_and_restart_nodes(target, "pool")
    assert link.send_snapshot("second")["copied_bytes"] == len(data)

    source.wait_for_destage()
    destroy_and_restart_nodes(source, "pool")
    source.run_command("recover", "disk", "--accept-data-loss", "--zero-lost-data")
    link.create_snapshot("third")
    error = link.get_error("--snapshot", "third", "--accept-data-loss")
    assert error["options"] == ["--zero-lost-data"]
    assert_contents(target, "disk@second", data)
    link.run_round("--snapshot", "third", "--zero-lost-data")
    link.assert_copies("third")
