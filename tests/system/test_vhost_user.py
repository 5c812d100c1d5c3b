"""The agent's vhost-user-blk sockets, with a scripted front end."""

import contextlib
import mmap
import os
import stat
import struct
from pathlib import Path

import pytest

import vhost_front_end as vhost
from harness import wait_until
from host_agent import read_agent_log, run_agent
from vhost_front_end import FrontEnd, wait_for_socket
from volume_data import BLOCK_SIZE, MIB, open_disk, set_dirty_mark

OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


@pytest.fixture(name="directory")
def get_socket_directory(cluster):
    """That of the cluster's agent, which has the volume "disk"."""
    cluster.create_volume("disk", MIB)
    return cluster.get_node("agent").vhost_user_directory


def list_sockets(directory):
    return sorted(path.name for path in Path(directory).iterdir())


def read_first_block(cluster):
    return open_disk(cluster, "disk", "controller-1").read(BLOCK_SIZE)


def write_first_block(cluster, block):
    open_disk(cluster, "disk", "controller-1").write(block)


def test_commands_and_the_dirty_log(cluster, directory):
    guest = FrontEnd(directory, "disk").start_queue()
    assert guest.get_size() == MIB
    assert guest.execute(vhost.WRITE, 0, 3 * NEW_BLOCK) == vhost.STATUS_OK
    assert guest.execute(vhost.DISCARD, 0, struct.pack("QII", 8, 1, 0)) == vhost.STATUS_OK
    assert guest.execute(vhost.WRITE_ZEROES, 0, struct.pack("QII", 16, 8, 1)) == vhost.STATUS_OK
    assert guest.execute(vhost.FLUSH) == vhost.STATUS_OK
    assert guest.read(0, 3 * BLOCK_SIZE) == (NEW_BLOCK + bytes(512) + NEW_BLOCK[512:] +
                                             bytes(BLOCK_SIZE))
    volume_id = cluster.run_query("volume", "list")[0]["id"]
    assert guest.read(0, 20, vhost.GET_ID).rstrip(b"\0").endswith(b"-%d" % volume_id)
    assert [guest.execute(vhost.WRITE, MIB, NEW_BLOCK), guest.execute(vhost.WRITE, 0, b"short"),
            guest.execute(vhost.READ, 2**72, read_size=512)] == 3 * [vhost.STATUS_IO_ERROR]
    assert guest.execute(99) == vhost.STATUS_UNSUPPORTED
    assert guest.execute(vhost.DISCARD, 0, struct.pack("QII", 0, 8, 1)) == vhost.STATUS_UNSUPPORTED

    log_size = vhost.MEMORY_SIZE // vhost.PAGE_SIZE // 8
    os.ftruncate(log_file := os.memfd_create("log"), log_size)
    guest.query(vhost.SET_LOG_BASE, struct.pack("QQ", log_size, 0), [log_file])
    guest.send(vhost.SET_FEATURES, struct.pack("Q", vhost.FEATURES | vhost.FEATURE_LOG_ALL))
    guest.set_ring_addresses(is_logged=True)
    guest.get_features()
    head = guest.add_request(vhost.READ, read_size=BLOCK_SIZE + 512)
    assert guest.wait_for_status(head) == vhost.STATUS_OK
    guest.stop_and_close()
    buffer_address = vhost.get_buffer_address(head)
    assert int.from_bytes(mmap.mmap(log_file, log_size), "little") == sum(
        1 << address // vhost.PAGE_SIZE for address in (
            vhost.USED_ADDRESS, vhost.STATUS_ADDRESS, buffer_address, buffer_address + BLOCK_SIZE))

    # A stopped front end leaves no mark, which would reserve the name.
    wait_until(lambda: cluster.run_command("volume", "delete", "disk", "--accept-data-loss",
                                           expected_status=None).returncode == 0, "the deletion")
    cluster.create_volume("disk", MIB)


def send_oversized_message(guest):
    guest.socket.send(struct.pack("III", vhost.GET_FEATURES, 1, 1 << 30))


def send_unknown_message(guest):
    guest.send(1000)


def send_region_beyond_its_file(guest):
    guest.send(vhost.SET_MEM_TABLE, struct.pack("IIQQQQ", 1, 0, 0, vhost.MEMORY_SIZE, 0, 4096),
               [guest.memory_file])


def send_pipe_as_interrupt(guest):
    guest.send(vhost.SET_VRING_CALL, bytes(8), [os.pipe()[1]])


def send_ring_outside_memory(guest):
    guest.send(vhost.SET_VRING_ADDR, struct.pack("IIQQQQ", 0, 0, vhost.MEMORY_SIZE - 16, 0, 0, 0))


def add_descriptor_loop(guest):
    guest.store_descriptor(0, vhost.HEADER_ADDRESS, 16, vhost.FLAG_NEXT, 0)
    guest.add_head(0)


def add_nested_indirect_table(guest):
    guest.store_descriptor(0, 0, 16, vhost.FLAG_INDIRECT)
    guest.add_head(0)


def add_head_outside_table(guest):
    guest.add_head(vhost.QUEUE_SIZE)


def add_too_many_requests(guest):
    struct.pack_into("H", guest.memory, vhost.AVAILABLE_ADDRESS + 2, vhost.QUEUE_SIZE + 1)


def add_write_outside_memory(guest):
    guest.add_request(vhost.WRITE, 0, OLD_BLOCK)
    guest.store_descriptor(1, vhost.MEMORY_SIZE - 512, BLOCK_SIZE, vhost.FLAG_NEXT, 2)


def truncate_write_buffer(guest):
    guest.add_request(vhost.WRITE, 0, OLD_BLOCK)
    os.ftruncate(guest.memory_file, vhost.FIRST_BUFFER_ADDRESS)


def truncate_read_buffer(guest):
    guest.add_request(vhost.READ, read_size=BLOCK_SIZE)
    os.ftruncate(guest.memory_file, vhost.FIRST_BUFFER_ADDRESS)


def truncate_rings(guest):
    os.ftruncate(guest.memory_file, 0)


def test_malformed_input_closes_only_its_connection(cluster, directory):
    bystander = FrontEnd(directory, "disk").start_queue()
    assert bystander.execute(vhost.WRITE, 0, NEW_BLOCK) == vhost.STATUS_OK
    log_path = Path(cluster.get_node("agent").log_path)
    for add_fault, expected_message in [
            (send_oversized_message, "1073741824 bytes"), (send_unknown_message, "not supported"),
            (send_region_beyond_its_file, "at offset 4096"), (send_pipe_as_interrupt, "no eventfd"),
            (send_ring_outside_memory, "a ring of queue 0"), (add_descriptor_loop, "has a loop"),
            (add_nested_indirect_table, "invalid indirect table"),
            (add_head_outside_table, "outside its table"), (add_too_many_requests, "65 requests"),
            (add_write_outside_memory, "0x200000 is outside"), (truncate_write_buffer, "truncated"),
            (truncate_read_buffer, "truncated"), (truncate_rings, "truncated")]:
        log_size = len(log_path.read_text())
        guest = FrontEnd(directory, "disk").start_queue()
        with cluster.pause_node("agent"):
            add_fault(guest)
            guest.send_kick()
        guest.wait_for_close()
        wait_until(lambda: expected_message in log_path.read_text()[log_size:], expected_message)
        assert bystander.read(0, BLOCK_SIZE) == NEW_BLOCK


def test_sockets_follow_grants_and_names(cluster, directory, tmp_path):
    cluster.create_volume("image", MIB)
    config_path = cluster.create_host("db-1", "disk")
    host_directory = tmp_path / "sockets"

    def wait_for_sockets(*names):
        wait_until(lambda: list_sockets(host_directory) == [f"{name}.sock" for name in names],
                   f"the sockets of {names}")

    with run_agent(config_path, "--vhost-user-dir", host_directory):
        wait_for_sockets("disk")
        assert stat.S_IMODE((host_directory / "disk.sock").stat().st_mode) == 0o600
        host_directory.chmod(0o2750)
        cluster.run_command("host", "grant", "db-1", "image", "--read-only")
        reader = FrontEnd(host_directory, "image").start_queue()
        assert stat.S_IMODE((host_directory / "image.sock").stat().st_mode) == 0o660
        assert reader.get_features() & vhost.FEATURE_READ_ONLY
        assert reader.execute(vhost.WRITE, 0, NEW_BLOCK) == vhost.STATUS_IO_ERROR
        assert reader.read(0, BLOCK_SIZE) == bytes(BLOCK_SIZE)

        writer = FrontEnd(host_directory, "disk").start_queue()
        assert not writer.get_features() & vhost.FEATURE_READ_ONLY
        cluster.run_command("volume", "rename", "disk", "renamed")
        wait_for_sockets("disk", "image", "renamed")
        refusal = cluster.run_command(
            "run", "agent", "--config", config_path, "--socket", tmp_path / "second.sock",
            "--vhost-user-dir", host_directory, expected_status=1)
        assert "another agent uses" in refusal.stderr
    cluster.run_command("host", "revoke", "db-1", "image")
    with run_agent(config_path, "--vhost-user-dir", host_directory):
        wait_for_sockets("disk", "renamed")
        writer.connect()
        assert writer.start_queue().execute(vhost.WRITE, 0, NEW_BLOCK) == vhost.STATUS_OK
        cluster.run_command("host", "revoke", "db-1", "renamed")
        assert writer.execute(vhost.WRITE, 0, OLD_BLOCK) == vhost.STATUS_IO_ERROR
        wait_for_sockets()
    assert FrontEnd(directory, "renamed").start_queue().read(0, BLOCK_SIZE) == NEW_BLOCK


def test_write_in_a_paused_agent_replaces_no_later_one(cluster, directory):
    """The guest ends while the agent is paused. Its memory, with the write, stays mapped."""
    guest = FrontEnd(directory, "disk").start_queue()
    assert guest.execute(vhost.WRITE, 0, OLD_BLOCK) == vhost.STATUS_OK
    with cluster.pause_node("agent"):
        guest.add_request(vhost.WRITE, 0, OLD_BLOCK)
        guest.send_kick()
        guest.socket.close()
        write_first_block(cluster, NEW_BLOCK)
    assert FrontEnd(directory, "disk").start_queue().read(0, BLOCK_SIZE) == NEW_BLOCK


def migrate_guest(source, directory):
    """Returns a front end with a copy of the memory, and without the in-flight table."""
    destination = FrontEnd(directory, source.volume_name)
    destination.memory[:] = source.memory[:]
    destination.request_count = source.request_count
    return destination


@pytest.mark.parametrize("is_source_stopped", [True, False])
def test_only_one_side_of_a_migration_executes_a_write(cluster, directory, tmp_path,
                                                       is_source_stopped):
    """QEMU starts its queues when it reconnects, even after it has migrated its guest."""
    config_path = cluster.create_host("destination", "disk")
    source = FrontEnd(directory, "disk").start_queue()
    assert source.execute(vhost.FLUSH) == vhost.STATUS_OK
    with cluster.pause_node("agent"):
        head = source.add_request(vhost.WRITE, 0, OLD_BLOCK)
        if is_source_stopped:
            source.send(vhost.GET_VRING_BASE, bytes(8))
        else:
            source.socket.close()
    if is_source_stopped:
        source.receive_reply()
        assert head in source.list_used_heads()
    with run_agent(config_path, "--vhost-user-dir", tmp_path / "sockets"):
        destination = migrate_guest(source, tmp_path / "sockets")
        new_head = destination.add_request(vhost.WRITE, 0, NEW_BLOCK)
        if is_source_stopped:
            assert destination.start_queue().wait_for_status(new_head) == vhost.STATUS_OK
        else:
            with pytest.raises(ConnectionError):
                destination.start_queue()
            wait_until(lambda: "end the source's QEMU" in read_agent_log(config_path),
                       "the refusal")
    source.socket.close()
    source.connect()
    assert source.start_queue().wait_for_status(head) == vhost.STATUS_OK
    assert source.read(0, BLOCK_SIZE) == (NEW_BLOCK if is_source_stopped else OLD_BLOCK)


def resume_without_agent(directory):
    guest = FrontEnd(directory, "disk").start_queue()
    guest.stop_and_close()
    return guest


def arrive_without_agent(directory):
    guest = migrate_guest(resume_without_agent(directory), directory)
    guest.create_device()
    guest.socket.close()
    return guest


def reset_without_agent(directory):
    guest = resume_without_agent(directory)
    guest.memory[:] = bytes(vhost.MEMORY_SIZE)
    guest.inflight_table = None
    return guest


def lose_agent(directory):
    guest = FrontEnd(directory, "disk").start_queue()
    guest.socket.close()
    return guest


@pytest.mark.parametrize("create_source", [resume_without_agent, arrive_without_agent,
                                           reset_without_agent, lose_agent])
def test_returning_source_of_a_migration_replaces_no_later_write(cluster, directory, tmp_path,
                                                                 create_source):
    config_path = cluster.create_host("destination", "disk")
    source = create_source(directory)
    cluster.kill_nodes("agent")
    head = source.add_request(vhost.WRITE, 0, OLD_BLOCK)
    with run_agent(config_path, "--vhost-user-dir", tmp_path / "sockets"):
        destination = migrate_guest(source, tmp_path / "sockets")
        if create_source is lose_agent:  # The destination is refused, and its guest is restarted.
            with pytest.raises(ConnectionError):
                destination.start_queue()
            destination = FrontEnd(tmp_path / "sockets", "disk").start_queue()
        else:
            assert destination.start_queue().wait_for_status(head) == vhost.STATUS_OK
        assert destination.execute(vhost.WRITE, 0, NEW_BLOCK) == vhost.STATUS_OK
        destination.stop_and_close()
    cluster.start_node("agent")
    log_path = Path(cluster.get_node("agent").log_path)
    for _ in range(2):  # QEMU keeps reconnecting.
        log_size = len(log_path.read_text())
        source.connect()
        with contextlib.suppress(ConnectionError):
            source.start_queue()
        wait_until(lambda: head in source.list_used_heads() or
                   "end this QEMU" in log_path.read_text()[log_size:], "the agent's decision")
        assert read_first_block(cluster) == NEW_BLOCK


def test_guests_of_a_shared_volume_survive_restarts_of_their_agent(cluster, directory):
    guests = [FrontEnd(directory, "disk").start_queue() for _ in range(2)]
    for guest in guests:
        assert guest.execute(vhost.WRITE, 0, OLD_BLOCK) == vhost.STATUS_OK
    for guest in guests:  # A message makes the connection note the other guest before its tick.
        guest.get_features()
        guest.read(0, BLOCK_SIZE)
    for _ in range(2):
        cluster.kill_nodes("agent")
        heads = [guest.add_request(vhost.WRITE, 0, NEW_BLOCK) for guest in guests]
        cluster.start_node("agent")
        for guest, head in zip(guests, heads):
            guest.connect()
            assert guest.start_queue().wait_for_status(head) == vhost.STATUS_OK


def test_fenced_host_cannot_write(cluster, directory, tmp_path):
    config_path = cluster.create_host("db-1", "disk")
    with run_agent(config_path, "--vhost-user-dir", tmp_path / "sockets"):
        guest = FrontEnd(tmp_path / "sockets", "disk").start_queue()
        assert guest.execute(vhost.WRITE, 0, NEW_BLOCK) == vhost.STATUS_OK
        cluster.run_command("host", "fence", "db-1")
        head = guest.add_request(vhost.WRITE, 0, OLD_BLOCK)
        guest.send_kick()
        guest.wait_for_close()
        assert head not in guest.list_used_heads()
        assert read_first_block(cluster) == NEW_BLOCK


def fence_host(cluster):
    cluster.run_command("host", "fence", "db-1")
    write_first_block(cluster, NEW_BLOCK)
    cluster.run_command("host", "unfence", "db-1")


def regrant_volume(cluster):
    cluster.run_command("host", "revoke", "db-1", "disk")
    write_first_block(cluster, NEW_BLOCK)
    cluster.run_command("host", "grant", "db-1", "disk")


def accept_loss(cluster):
    set_dirty_mark(cluster, "disk")
    cluster.kill_nodes(*cluster.get_node_names("etcd"))
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    cluster.run_command("recover", "disk", "--accept-data-loss", "--ignore-attached")
    write_first_block(cluster, NEW_BLOCK)


@pytest.mark.parametrize("interrupt_access", [fence_host, regrant_volume, accept_loss])
def test_returning_guest_waits_for_a_detachment(cluster, directory, tmp_path, interrupt_access):
    config_path = cluster.create_host("db-1", "disk")
    arguments = (config_path, "--vhost-user-dir", tmp_path / "sockets")
    with run_agent(*arguments):
        guest = FrontEnd(tmp_path / "sockets", "disk").start_queue()
        assert guest.execute(vhost.WRITE, 0, OLD_BLOCK) == vhost.STATUS_OK
    head = guest.add_request(vhost.WRITE, 0, OLD_BLOCK)
    interrupt_access(cluster)
    with run_agent(*arguments):
        guest.connect()
        guest.start_queue()
        wait_until(lambda: "a client that may be this one" in read_agent_log(config_path),
                   "the refusal")
        with pytest.raises(ConnectionError):
            FrontEnd(tmp_path / "sockets", "disk").start_queue()
        assert head not in guest.list_used_heads()
        assert read_first_block(cluster) == NEW_BLOCK
        cluster.run_command("volume", "detach", "disk")
        assert guest.wait_for_status(head) == vhost.STATUS_OK


def test_returning_guest_never_reaches_another_volume(cluster, directory):
    guest = FrontEnd(directory, "disk").start_queue()
    cluster.kill_nodes("agent")
    cluster.start_node("agent")
    guest.add_request(vhost.WRITE, 0, OLD_BLOCK)
    cluster.run_command("volume", "rename", "disk", "renamed")
    assert "is in use" in cluster.get_error("volume", "create", "disk", "--size", "1M")["message"]
    cluster.run_command("volume", "detach", "disk")
    cluster.create_volume("disk", MIB)
    cluster.create_volume("marker", MIB)
    wait_for_socket(directory, "marker")
    guest.connect()
    with pytest.raises(ConnectionError):
        guest.start_queue()
    assert read_first_block(cluster) == bytes(BLOCK_SIZE)
