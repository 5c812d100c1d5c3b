"""The commands of docs/backups.md."""

import concurrent.futures
import errno
import json
import os
import random
import signal

import nbd
import pytest

from documented_commands import add_binary_to_path, find_code_block, run_recipe
from harness import wait_until
from host_agent import run_agent
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         open_disk, overwrite_volume, run_tool)

PAGE_NAME = "backups.md"


def list_marked_ranges(uri, context):
    rows = json.loads(run_tool("nbdinfo", "--json", f"--map={context}", uri))
    return [{"offset": row["offset"], "length": row["length"]} for row in rows if row["type"] == 1]


def test_a_backup_is_sparse_and_replaces_all_of_a_volume(cluster, scratch_directory):
    data = create_filled_volume(cluster, "disk")[:MIB] + bytes(15 * MIB)
    open_disk(cluster, "disk").trim(15 * MIB, MIB)
    image_path = scratch_directory / "disk.img"
    run_tool("nbdcopy", "--flush", cluster.get_volume_uri("disk"), image_path)
    assert image_path.stat().st_blocks * 512 < 2 * MIB
    create_filled_volume(cluster, "restored")
    run_tool("nbdcopy", "--flush", image_path, cluster.get_volume_uri("restored"))
    assert_contents(cluster, "restored", data)


def test_the_documented_backups_restore_through_controller_crashes(start_cluster,
                                                                   scratch_directory):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    cluster.create_volume("log", MIB)
    data = bytearray(create_filled_volume(cluster, "data", 48 * MIB))
    generator = random.Random(1)
    environment = add_binary_to_path(cluster.get_environment())

    def change_volume(large_write_offset):
        disk = open_disk(cluster, "data")
        ranges = [(generator.randrange(len(data) // 512 - 64) * 512,
                   generator.randrange(1, 64) * 512)
                  for _ in range(60)] + [(large_write_offset, 20 * MIB)]
        for index, (offset, length) in enumerate(reversed(ranges)):
            data[offset:offset + length] = bytes(length) if index % 3 == 2 else os.urandom(length)
            if index % 3 == 2:
                disk.trim(length, offset)
            else:
                disk.write(bytes(data[offset:offset + length]), offset)
        disk.trim(3 * MIB, large_write_offset + 21 * MIB)
        data[large_write_offset + 21 * MIB:large_write_offset + 24 * MIB] = bytes(3 * MIB)

    def run_script(script):
        run_recipe(script.replace("/run/symblock/nbd.sock", socket_path), cwd=scratch_directory,
                   env=environment)

    def run_through_crash(script, file_name, victim_name):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            # The paused controller keeps the copy from finishing before the crash.
            cluster.send_signal(victim_name, signal.SIGSTOP)
            backup = executor.submit(run_script, script)
            wait_until(lambda: backup.done() or (scratch_directory / file_name).exists(),
                       "the start of the copy")
            cluster.kill_nodes(victim_name)
            backup.result()
        cluster.start_node(victim_name)
        cluster.wait_for_health()

    config_path = cluster.create_host("backup-server")
    socket_path = str(config_path.with_suffix(".sock"))
    run_tool("bash", "-c", find_code_block(PAGE_NAME, "host grant backup-server data"),
             env=environment)
    with run_agent(config_path):
        script_path = scratch_directory / "back-up"
        script = find_code_block(PAGE_NAME, "#!/bin/bash")
        script_path.write_text(script.replace("/run/symblock/nbd.sock", socket_path))
        script_path.chmod(0o755)
        tuesday_command, wednesday_command = find_code_block(PAGE_NAME, "./back-up").splitlines()
        cluster.run_command("snapshot", "create", "data@monday")
        change_volume(0)
        cluster.run_command("snapshot", "create", "data@tuesday")
        tuesday_data = bytes(data)
        run_script(find_code_block(PAGE_NAME, "nbdcopy"))
        run_through_crash(tuesday_command, "data@tuesday.qcow2.tmp", "controller-1")
        cluster.run_command("snapshot", "delete", "data@monday")
        cluster.run_command("volume", "resize", "data", "--size", 64 * MIB + 512)
        data += bytes(16 * MIB + 512)
        change_volume(38 * MIB)
        cluster.run_command("snapshot", "create", "data@wednesday")
        open_disk(cluster, "data").write(os.urandom(8 * MIB))
        run_through_crash(wednesday_command, "data@wednesday.qcow2.tmp", "controller-3")
        run_script(find_code_block(PAGE_NAME, "volume create restored"))
    assert_contents(cluster, "restored", bytes(data))
    assert (scratch_directory / "data@wednesday.qcow2").stat().st_size < 28 * MIB
    run_script("qemu-img convert -f qcow2 -O raw data@tuesday.qcow2 tuesday.img")
    is_equal = (scratch_directory / "tuesday.img").read_bytes() == tuesday_data
    assert is_equal


def test_the_documented_snapshots_schedules_rollbacks_and_clones(cluster):
    def run_commands(text):
        run_recipe(find_code_block(PAGE_NAME, text),
                   env=add_binary_to_path(cluster.get_environment()))

    data = {name: create_filled_volume(cluster, name, MIB)
            for name in ("data", "log", "archive", "debian")}
    run_commands("snapshot list")
    assert cluster.run_query("snapshot", "list") == []
    run_commands("schedule create")
    [schedule] = cluster.run_query("schedule", "list")
    assert (schedule["volumes"], schedule["keep_count"]) == (["archive", "data", "log"], 72)
    cluster.run_command("snapshot", "create", "data@monday", "log@monday")
    overwrite_volume(cluster, "data")
    run_commands("volume rollback")
    assert_contents(cluster, "data", data["data"])
    cluster.create_host("hypervisor")
    run_commands("volume clone")
    assert_contents(cluster, "vm-3", data["debian"])


def test_each_earlier_snapshot_is_a_dirty_bitmap(cluster):
    cluster.run_command("volume", "create", "disk", "other", "--size", "10G")
    disk = open_disk(cluster, "disk")
    names = [f"s{index}" for index in range(11)]
    for index, name in enumerate(names):
        disk.write(os.urandom(BLOCK_SIZE), index * 900 * MIB + BLOCK_SIZE)
        cluster.run_command("snapshot", "create", f"disk@{name}", f"other@other-{name}")
    disk.handle.shutdown()

    def list_contexts(export_name):
        description = json.loads(run_tool("nbdinfo", "--json", "--no-content",
                                          cluster.get_volume_uri(export_name)))
        return description["exports"][0]["contexts"]

    contexts = ["base:allocation", *(f"qemu:dirty-bitmap:{name}" for name in names)]
    assert list_contexts("disk") == list_contexts("disk@s0") == contexts[:1]
    assert list_contexts("disk@s3") == contexts[:4]
    uri = cluster.get_volume_uri("disk@s10")
    for base_name in ("s0", "s9"):
        ranges = list_marked_ranges(uri, f"qemu:dirty-bitmap:{base_name}")
        assert len(ranges) == 10 - names.index(base_name)
        assert ranges == cluster.run_query("snapshot", "diff", f"disk@{base_name}", "disk@s10")

    handle = nbd.NBD()
    for context in [*contexts, "qemu:dirty-bitmap:other-s0", "qemu:dirty-bitmap:"]:
        handle.add_meta_context(context)
    handle.connect_uri(uri)
    assert [context for context in contexts if handle.can_meta_context(context)] == contexts[:8]
    states = {}
    handle.block_status(2 * BLOCK_SIZE, 1800 * MIB,
                        lambda context, offset, entries, error: states.update({context: entries}))
    assert states == {contexts[0]: [BLOCK_SIZE, 3, BLOCK_SIZE, 0],
                      **dict.fromkeys(contexts[1:3], [BLOCK_SIZE, 0, BLOCK_SIZE, 1]),
                      **dict.fromkeys(contexts[3:8], [2 * BLOCK_SIZE, 0])}
    cluster.run_command("snapshot", "delete", "disk@s4")
    wait_until(lambda: "qemu:dirty-bitmap:s4" not in list_contexts("disk@s10"), "the deletion")
    with pytest.raises(nbd.Error) as raised:
        handle.block_status(2 * BLOCK_SIZE, 1800 * MIB, lambda *arguments: 0)
    assert raised.value.errnum == errno.EIO
    assert handle.pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    handle.shutdown()
