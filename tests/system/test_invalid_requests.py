"""Invalid NBD requests get an error and change nothing."""

import errno
import os
import socket
import struct
import urllib.parse

import nbd
import pytest

from volume_data import BLOCK_SIZE, MIB, assert_contents, create_filled_volume, open_disk

VOLUME_SIZE = 40 * MIB
SOCKET_TIMEOUT_SECONDS = 60

pytestmark = pytest.mark.parametrize("node_name", ["agent", "controller-1"])


def test_invalid_ranges_are_refused(cluster, node_name):
    data = create_filled_volume(cluster, "disk", VOLUME_SIZE)
    disk = open_disk(cluster, "disk", node_name)
    invalid_ranges = [(BLOCK_SIZE, VOLUME_SIZE), (BLOCK_SIZE, VOLUME_SIZE - 512),
                      (BLOCK_SIZE, 2**64 - 512), (BLOCK_SIZE, 100), (1000, 0)]
    for length, offset in invalid_ranges:
        for send_request in (lambda: disk.read(length, offset), lambda: disk.trim(length, offset),
                             lambda: disk.write(os.urandom(length), offset)):
            with pytest.raises(nbd.Error) as raised:
                send_request()
            assert raised.value.errnum in (errno.EINVAL, errno.ENOSPC)
    assert disk.read(BLOCK_SIZE) == data[:BLOCK_SIZE]
    assert_contents(cluster, "disk", data)


def test_requests_are_served_up_to_32_mib(cluster, node_name):
    data = bytearray(create_filled_volume(cluster, "disk", VOLUME_SIZE))
    disk = open_disk(cluster, "disk", node_name)
    data[512:512 + 32 * MIB] = largest_payload = os.urandom(32 * MIB)
    disk.wait_for_request(disk.submit_write(largest_payload, 512))
    with pytest.raises(nbd.Error):
        disk.wait_for_request(disk.submit_read(32 * MIB + 512, 0)[0])
    with pytest.raises(nbd.Error):
        disk.wait_for_request(disk.submit_write(os.urandom(32 * MIB + 512), 0))
    assert_contents(cluster, "disk", data)


def test_unknown_export_is_refused(cluster, node_name):
    with pytest.raises(nbd.Error) as raised:
        open_disk(cluster, "missing", node_name)
    assert raised.value.errnum == errno.ENOENT


def open_export_socket(cluster, node_name, export_name):
    """Returns a socket in the transmission phase, after NBD_OPT_EXPORT_NAME without zeroes."""
    address = urllib.parse.urlparse(cluster.get_node(node_name).nbd_uri)
    connection = socket.create_connection((address.hostname, address.port), SOCKET_TIMEOUT_SECONDS)
    with connection.makefile("rb") as stream:
        assert stream.read(18).startswith(b"NBDMAGICIHAVEOPT")
        connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name)) + export_name)
        assert struct.unpack(">QH", stream.read(10))[0] == VOLUME_SIZE
    return connection


def pack_request(magic=0x25609513, command=1, length=BLOCK_SIZE):
    return struct.pack(">IHHQQI", magic, 0, command, 7, 0, length)


def test_malformed_requests_change_nothing(cluster, node_name):
    data = create_filled_volume(cluster, "disk", VOLUME_SIZE)
    with open_export_socket(cluster, node_name, b"disk") as connection:
        connection.sendall(pack_request(command=99, length=0))
        assert struct.unpack(">IIQ", connection.recv(16)) == (0x67446698, errno.EINVAL, 7)
        connection.sendall(pack_request(magic=0x12345678))
        assert connection.recv(1) == b""
    with open_export_socket(cluster, node_name, b"disk") as connection:
        connection.sendall(pack_request(length=2 * BLOCK_SIZE) + bytes(BLOCK_SIZE))
    assert_contents(cluster, "disk", data, node_name)
