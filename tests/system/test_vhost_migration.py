"""A guest's memory and disk after its agent has ended during a migration, or changed clusters."""

import os
import shutil

import pytest

import vhost_front_end as vhost
from harness import wait_until
from test_vhost_user import (NEW_BLOCK, get_socket_directory, migrate_guest,  # noqa: F401
                             read_first_block, write_first_block)
from vhost_front_end import FrontEnd
from volume_data import BLOCK_SIZE, MIB


def start_migration(source):
    """Returns the destination, with the first pass of the source's memory."""
    source.send_log(vhost.create_log())
    source.set_logging(True)
    return migrate_guest(source, source.directory)


def finish_migration(source, destination, log=None):
    """Like QEMU, it copies the pages in the current connection's log, and the used ring."""
    dirty_bits = int.from_bytes(os.pread(log, vhost.LOG_SIZE, 0), "little") if log else 0
    for address in range(0, vhost.MEMORY_SIZE, vhost.PAGE_SIZE):
        if dirty_bits >> address // vhost.PAGE_SIZE & 1 or address <= vhost.USED_ADDRESS:
            page = slice(address, address + vhost.PAGE_SIZE)
            destination.memory[page] = source.memory[page]
    destination.request_count = source.request_count


def test_read_before_an_agents_restart_reaches_the_destination(cluster, directory):
    write_first_block(cluster, NEW_BLOCK)
    source = FrontEnd(directory, "disk").start_queue()
    destination = start_migration(source)
    assert source.read(0, BLOCK_SIZE) == NEW_BLOCK
    source.socket.close()
    source.connect()
    source.start_queue(log := vhost.create_log())
    source.stop_and_close()
    finish_migration(source, destination, log)
    assert destination.memory[vhost.get_buffer_address(0):][:BLOCK_SIZE] == NEW_BLOCK
    assert destination.start_queue().read(0, BLOCK_SIZE) == NEW_BLOCK


@pytest.mark.parametrize("reconnection_count", [0, 1])
def test_destination_refuses_a_guest_whose_dirty_log_was_lost(cluster, directory,
                                                              reconnection_count):
    source = FrontEnd(directory, "disk").start_queue()
    destination = start_migration(source)
    source.read(0, BLOCK_SIZE)
    source.socket.close()
    for _ in range(reconnection_count):
        source.connect()
        source.start_queue(vhost.create_log()).socket.close()
    finish_migration(source, destination)
    with pytest.raises(ConnectionError):
        destination.start_queue()
    wait_until(lambda: "may lack the data of finished reads" in read_log(cluster), "the refusal")


def test_destination_accepts_a_guest_without_a_request_during_its_migration(cluster, directory):
    source = FrontEnd(directory, "disk").start_queue()
    start_migration(source)
    source.read(0, BLOCK_SIZE)
    source.set_logging(False)  # That migration is cancelled.
    source.get_features()
    destination = start_migration(source)
    source.socket.close()
    finish_migration(source, destination)
    assert destination.start_queue().read(0, BLOCK_SIZE) == bytes(BLOCK_SIZE)


def read_log(cluster):
    with open(cluster.get_node("agent").log_path) as log:
        return log.read()


def test_guest_never_reaches_the_same_volume_id_of_a_new_cluster(cluster, directory):
    guest = FrontEnd(directory, "disk").start_queue()
    [volume_id] = (volume["id"] for volume in cluster.run_query("volume", "list"))
    cluster.kill_nodes("agent", *cluster.get_node_names("etcd"), *cluster.get_node_names("pool"))
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    for name in sum(map(cluster.get_node_names, ("controller", "pool", "etcd")), []):
        shutil.rmtree(cluster.directory / name)
    for path in cluster.directory.glob("*.id"):
        path.unlink()
    cluster.start()
    cluster.create_volume("disk", MIB)
    assert cluster.run_query("volume", "list")[0]["id"] == volume_id
    guest.add_request(vhost.WRITE, 0, NEW_BLOCK)
    guest.connect()
    with pytest.raises(ConnectionError):
        guest.start_queue()
    wait_until(lambda: "created again or restored" in read_log(cluster), "the refusal")
    assert read_first_block(cluster) == bytes(BLOCK_SIZE)


def roll_back_disk(cluster):
    cluster.run_command("snapshot", "create", "disk@first")
    cluster.run_command("volume", "rollback", "disk@first", "--accept-data-loss", "--detach")


def replace_disk(cluster):
    cluster.run_command("volume", "rename", "disk", "renamed")
    cluster.create_volume("disk", MIB)


@pytest.mark.parametrize("change_volume, is_saved_first",
                         [(roll_back_disk, True), (roll_back_disk, False), (replace_disk, True)])
def test_saved_guest_continues_only_with_its_data(cluster, directory, change_volume,
                                                  is_saved_first):
    source = FrontEnd(directory, "disk").start_queue()
    assert source.execute(vhost.WRITE, 0, bytes(BLOCK_SIZE)) == vhost.STATUS_OK
    if is_saved_first:
        source.stop_and_close()
    change_volume(cluster)
    if not is_saved_first:
        source.stop_and_close()
    cluster.create_volume("marker", MIB)
    vhost.wait_for_socket(directory, "marker")
    restored = migrate_guest(source, directory)
    restored.add_request(vhost.WRITE, 0, NEW_BLOCK)
    with pytest.raises(ConnectionError):
        restored.start_queue()
    wait_until(lambda: "was saved or migrated with" in read_log(cluster), "the refusal")
    assert read_first_block(cluster) == bytes(BLOCK_SIZE)


@pytest.mark.parametrize("reconnects", [False, True])
def test_guest_that_lost_its_agent_continues_only_with_its_data(cluster, directory, reconnects):
    source = FrontEnd(directory, "disk").start_queue()
    assert source.execute(vhost.WRITE, 0, NEW_BLOCK) == vhost.STATUS_OK
    source.socket.close()
    cluster.run_command("snapshot", "create", "disk@first")
    cluster.run_command("volume", "rollback", "disk@first", "--accept-data-loss")
    if reconnects:  # Its mark keeps the volume closed to it.
        source.connect()
        source.start_queue().stop_and_close()
    cluster.run_command("volume", "detach", "disk")
    with pytest.raises(ConnectionError):
        migrate_guest(source, directory).start_queue()
    wait_until(lambda: "was saved or migrated with" in read_log(cluster), "the refusal")


def test_request_beyond_the_agents_size_waits_for_the_map(cluster, directory):
    guest = FrontEnd(directory, "disk").start_queue()
    guest.read(0, BLOCK_SIZE)
    for index in range(1, 4):
        with cluster.pause_node("agent"):
            cluster.run_command("volume", "resize", "disk", "--size", (index + 1) * MIB)
            head = guest.add_request(vhost.READ, index * MIB, read_size=BLOCK_SIZE)
            guest.send_kick()
        assert guest.wait_for_status(head) == vhost.STATUS_OK
