"""NBD protocol edge cases, with libnbd as an independent client and its own checks turned off."""

import contextlib
import random
import socket
import urllib.parse

import nbd
import pytest

KIB = 1024
MIB = 1024 * KIB
VOLUME_SIZE = 128 * MIB
SERVERS = ("agent", "controller-2")


@pytest.fixture
def disk_cluster(cluster):
    cluster.create_volume("disk", VOLUME_SIZE)
    return cluster


def connect(cluster, server, has_structured_replies=True, is_negotiating=False):
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.set_opt_mode(is_negotiating)
    handle.set_request_structured_replies(has_structured_replies)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(cluster.get_volume_uri("disk", server))
    return handle


@contextlib.contextmanager
def expect_error(name):
    with pytest.raises(nbd.Error) as caught:
        yield
    assert caught.value.errno == name


def list_extents(handle, offset, length):
    """Returns alternating lengths and states."""
    entries = []
    handle.block_status(length, offset, lambda context, start, found, error: entries.extend(found))
    return entries


def test_negotiation_advertises_features_and_sees_catalog_changes(disk_cluster):
    handles = [connect(disk_cluster, server, is_negotiating=True) for server in SERVERS]
    for handle in handles:
        handle.set_export_name("new")
        with expect_error("ENOENT"):
            handle.opt_info()
    disk_cluster.create_volume("new", MIB + 512)

    for handle in handles:
        names = []
        handle.opt_list(lambda name, description: names.append(name))
        assert names == ["disk", "new"]
        handle.opt_go()
        assert handle.get_protocol() == "newstyle-fixed"
        assert handle.get_size() == MIB + 512
        assert [handle.get_block_size(kind) for kind in (
            nbd.SIZE_MINIMUM, nbd.SIZE_PREFERRED, nbd.SIZE_MAXIMUM)] == [512, 4 * KIB, MIB]
        assert all((handle.can_flush(), handle.can_fua(), handle.can_trim(), handle.can_zero(),
                    handle.can_fast_zero(), handle.can_multi_conn(), handle.can_df(),
                    handle.can_meta_context(nbd.CONTEXT_BASE_ALLOCATION)))
        handle.pwrite(b"x" * 512, MIB)
        assert handle.pread(1024, MIB - 512) == bytes(512) + b"x" * 512


@pytest.mark.parametrize("has_intervening_option", [False, True])
def test_go_repeats_the_size_of_the_info_directly_before_it(disk_cluster, has_intervening_option):
    handle = connect(disk_cluster, "agent", is_negotiating=True)
    handle.clear_meta_contexts()  # libnbd would select them again before NBD_OPT_GO.
    handle.opt_info()
    disk_cluster.run_command("volume", "resize", "disk", "--size", 2 * VOLUME_SIZE)
    if has_intervening_option:
        handle.opt_list(lambda name, description: None)
    handle.opt_go()
    assert handle.get_size() == (2 * VOLUME_SIZE if has_intervening_option else VOLUME_SIZE)


def test_client_without_fixed_newstyle_is_served(disk_cluster):
    handle = nbd.NBD()
    handle.set_handshake_flags(0)
    handle.connect_uri(disk_cluster.get_volume_uri("disk"))
    assert handle.get_protocol() == "newstyle"
    assert handle.pread(512, 0) == bytes(512)


def test_invalid_requests_get_errors_and_change_nothing(disk_cluster):
    for server, has_structured_replies in zip(SERVERS, (True, False)):
        handle = connect(disk_cluster, server, has_structured_replies)
        for error_name, function, *arguments in (
                ("EINVAL", handle.pwrite, b"x" * 512, 100),
                ("EINVAL", handle.pwrite, b"x" * 100, 0),
                ("EINVAL", handle.pwrite, b"x" * 512, 0, 1 << 15),
                ("EINVAL", handle.pwrite, b"x" * (32 * MIB + 512), 0),
                ("ENOSPC", handle.pwrite, b"x" * 1024, VOLUME_SIZE - 512),
                ("ENOSPC", handle.zero, 512, VOLUME_SIZE),
                ("EINVAL", handle.pread, 512, VOLUME_SIZE),
                ("EINVAL", handle.pread, 32 * MIB + 512, 0),
                ("EINVAL", handle.trim, 1024, 2**64 - 512),
                ("EINVAL", handle.cache, 512, 0)):
            with expect_error(error_name):
                function(*arguments)
        assert handle.pread(MIB, 0) == handle.pread(MIB, VOLUME_SIZE - MIB) == bytes(MIB)


def test_longest_write_zeroes_and_block_status(disk_cluster):
    writer, reader = (connect(disk_cluster, server) for server in SERVERS)
    assert list_extents(reader, 0, VOLUME_SIZE) == [VOLUME_SIZE, 3]
    data = random.Random(1).randbytes(32 * MIB)
    writer.pwrite(data, 512, nbd.CMD_FLAG_FUA)
    writer.flush()
    assert reader.pread(32 * MIB, 512) == data

    writer.zero(VOLUME_SIZE - MIB - 512, MIB + 512)
    assert reader.pread(2 * MIB, 512) == data[:MIB] + bytes(MIB)
    allocated_length = MIB + 4 * KIB
    assert list_extents(reader, 0, VOLUME_SIZE) == [
        allocated_length, 0, VOLUME_SIZE - allocated_length, 3]


def test_writes_before_a_disconnect_request_are_executed_and_answered(disk_cluster):
    """libnbd half-closes its socket right after NBD_CMD_DISC."""
    for server in SERVERS:
        reader = connect(disk_cluster, server)
        for value in range(1, 21):
            handle = connect(disk_cluster, server)
            data = bytes([value]) * 4 * KIB
            cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)
            handle.shutdown()
            assert handle.aio_command_completed(cookie)
            assert reader.pread(len(data), 0) == data


def test_deleted_volume_fails_instead_of_reaching_its_successor(disk_cluster):
    handle = connect(disk_cluster, "agent")
    disk_cluster.run_command("volume", "delete", "disk", "--accept-data-loss", "--detach")
    disk_cluster.create_volume("successor", VOLUME_SIZE)
    disk_cluster.run_command("volume", "rename", "successor", "disk", expected_status=1)
    with expect_error("EIO"):
        handle.pwrite(b"x" * 512, 0)
    handle.shutdown()
    disk_cluster.run_command("volume", "rename", "successor", "disk")
    assert connect(disk_cluster, "agent").pread(512, 0) == bytes(512)


def test_garbage_closes_only_its_own_connection(disk_cluster):
    for server in SERVERS:
        handle = connect(disk_cluster, server)
        address = urllib.parse.urlsplit(disk_cluster.get_node(server).nbd_uri)
        with socket.create_connection((address.hostname, address.port), timeout=60) as stream:
            assert stream.recv(18, socket.MSG_WAITALL) == b"NBDMAGICIHAVEOPT\0\3"
            stream.sendall(b"GET / HTTP/1.1\r\n\r\n")
            assert stream.recv(1) == b""
        assert handle.pread(512, 0) == bytes(512)


def test_evicted_controller_drops_its_clients_and_their_queued_writes(disk_cluster):
    stale, current = connect(disk_cluster, "controller-2"), connect(disk_cluster, "agent")
    with disk_cluster.pause_node("controller-2"):
        cookie = stale.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"a" * 512)), 0)
        disk_cluster.wait_for_state("controller-2", "down")
        current.pwrite(b"b" * 512, 0)
    with pytest.raises(nbd.Error):
        while not stale.aio_command_completed(cookie):
            stale.poll(-1)
    assert stale.aio_is_dead() or stale.aio_is_closed()
    assert connect(disk_cluster, "controller-2").pread(512, 0) == b"b" * 512
