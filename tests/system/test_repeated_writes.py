"""A write that is repeated after its server's crash, when another host may have replaced it."""

import contextlib
import os
import signal
import struct

import pytest

import nvme_host
import vhost_front_end as vhost
from harness import wait_until
from test_nbd_abandoned_writes import connect_socket, encode_old_write, receive_reply
from test_nvme_fence import create_nvme_host
from vhost_front_end import FrontEnd
from volume_data import BLOCK_SIZE, LONG_FAILURE_TIMEOUT, MIB, open_disk, set_dirty_mark

INITIAL_BLOCK, REPEATED_BLOCK, LATER_BLOCK = (letter * BLOCK_SIZE for letter in (b"i", b"a", b"b"))
FIRST_INFLIGHT_ENTRY_OFFSET = 1072
ENTRY_TAKEN = 1 << 16


def mark_repetition(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def read_block(cluster):
    return open_disk(cluster, "disk", "controller-1").read(BLOCK_SIZE)


def replace_block(cluster, expected_block):
    """Another host reads `expected_block`, and then writes LATER_BLOCK."""
    disk = open_disk(cluster, "disk", "controller-1")
    wait_until(lambda: disk.read(BLOCK_SIZE) == expected_block, "the first attempt")
    disk.write(LATER_BLOCK)


def check_later_block(cluster, repeated_block):
    block = read_block(cluster)
    if block == repeated_block:
        pytest.fail("the write has taken effect twice")
    assert block == LATER_BLOCK


def start_guest(cluster, size=MIB):
    """Returns a guest whose next write of the first block needs no confirmation."""
    cluster.create_volume("disk", size)
    set_dirty_mark(cluster, "disk")
    guest = FrontEnd(cluster.get_node("agent").vhost_user_directory, "disk").start_queue()
    for _ in range(3):
        assert guest.execute(vhost.WRITE, 0, INITIAL_BLOCK) == vhost.STATUS_OK
    return guest


def send_request_and_pause_agent(cluster, guest, command, data, killed_names=()):
    """Returns its head. The controllers get the request only once the agent is paused."""
    with contextlib.ExitStack() as stack:
        for name in cluster.get_node_names("controller"):
            if name in killed_names:
                cluster.send_signal(name, signal.SIGSTOP)
            else:
                stack.enter_context(cluster.pause_node(name))
        head = guest.add_request(command, 0, data)
        guest.send_kick()
        for _ in range(3):  # Each reply takes at least one batch of the agent's thread.
            guest.get_features()
        cluster.send_signal("agent", signal.SIGSTOP)
        cluster.kill_nodes(*killed_names)
    return head


def restart_agent(cluster, guest):
    cluster.kill_nodes("agent")
    cluster.start_node("agent")
    guest.connect()


def get_home_name(cluster):
    return cluster.locate_offset("disk", 0)["home"]


def crash_home(cluster, _guest):
    name = get_home_name(cluster)
    cluster.kill_nodes(name)
    cluster.start_node(name)


def stop_cluster(cluster, _guest):
    """Only the pool keeps the completion record."""
    cluster.kill_nodes("agent")
    cluster.stop()
    for name in cluster.get_node_names("controller"):
        cluster.erase_storage(name)
    cluster.start()


def interrupt_next_connection(cluster, guest):
    restart_agent(cluster, guest)
    guest.get_size()


@pytest.mark.parametrize("command, inject_fault", [
    (vhost.WRITE, crash_home), (vhost.WRITE, stop_cluster),
    (vhost.WRITE_ZEROES, interrupt_next_connection)])
def test_repeated_vhost_user_write_takes_effect_once(start_cluster, command, inject_fault):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)
    guest = start_guest(cluster)
    data, block = ((REPEATED_BLOCK, REPEATED_BLOCK) if command == vhost.WRITE else
                   (struct.pack("QII", 0, BLOCK_SIZE // 512, 0), bytes(BLOCK_SIZE)))
    head = send_request_and_pause_agent(cluster, guest, command, data)
    replace_block(cluster, block)
    restart_agent(cluster, guest)
    inject_fault(cluster, guest)
    restart_agent(cluster, guest)
    assert guest.start_queue().wait_for_status(head) == vhost.STATUS_OK
    check_later_block(cluster, block)


def test_vhost_user_write_that_its_home_never_received_is_repeated(start_cluster):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)
    guest = start_guest(cluster)
    names = cluster.get_node_names("controller")
    head = send_request_and_pause_agent(cluster, guest, vhost.WRITE, REPEATED_BLOCK, names)
    cluster.kill_nodes("agent")
    for name in [*names, "agent"]:
        cluster.start_node(name)
    assert read_block(cluster) == INITIAL_BLOCK
    guest.connect()
    assert guest.start_queue().wait_for_status(head) == vhost.STATUS_OK
    assert read_block(cluster) == REPEATED_BLOCK


@mark_repetition("a trim of more than 32 MiB has many request IDs, and no receipt")
def test_repeated_long_vhost_user_trim_takes_effect_once(cluster):
    guest = start_guest(cluster, 64 * MIB)
    head = guest.add_request(vhost.WRITE_ZEROES, 0, struct.pack("QII", 0, 64 * MIB // 512, 0))
    assert guest.wait_for_status(head) == vhost.STATUS_OK
    replace_block(cluster, bytes(BLOCK_SIZE))
    restart_agent(cluster, guest)
    # The state after a crash just before the trim's last reply.
    struct.pack_into("H", guest.memory, vhost.USED_ADDRESS + 2, guest.request_count - 1)
    os.pwrite(guest.inflight_table[1][0], struct.pack("I", ENTRY_TAKEN),
              FIRST_INFLIGHT_ENTRY_OFFSET + 4 * head)
    assert guest.start_queue().wait_for_status(head) == vhost.STATUS_OK
    check_later_block(cluster, bytes(BLOCK_SIZE))


@mark_repetition("a repeated NBD write is identical to a new write of the same data")
@pytest.mark.parametrize("is_pinned", [False, True])
def test_repeated_nbd_write_takes_effect_once(cluster, is_pinned):
    cluster.create_volume("disk", MIB)
    name = cluster.run_query("volume", "attach", "disk")["export_name"] if is_pinned else "disk"
    with connect_socket(cluster, name) as client:
        client.sendall(encode_old_write())
        replace_block(cluster, REPEATED_BLOCK)
    with connect_socket(cluster, name) as client:
        client.sendall(encode_old_write())
        assert receive_reply(client)[4:8] == bytes(4)
    check_later_block(cluster, REPEATED_BLOCK)


@mark_repetition("a repeated NVMe write is identical to a new write of the same data")
def test_repeated_nvme_write_takes_effect_once(start_cluster):
    cluster = start_cluster(nvme="true")
    namespace_id = create_nvme_host(cluster)
    old_path = nvme_host.Path(cluster, "controller-2")
    old_path.write(namespace_id, REPEATED_BLOCK)  # Its response may be lost on the way.
    replace_block(cluster, REPEATED_BLOCK)
    old_path.close()
    nvme_host.Path(cluster, "controller-3").write(namespace_id, REPEATED_BLOCK)
    check_later_block(cluster, REPEATED_BLOCK)
