"""A vhost-user-blk front end and guest driver, which can send what QEMU and Linux never would."""

import contextlib
import mmap
import os
import socket
import struct
from pathlib import Path

from harness import wait_until

(GET_FEATURES, SET_FEATURES, SET_MEM_TABLE, SET_LOG_BASE, SET_VRING_NUM, SET_VRING_ADDR,
 SET_VRING_BASE, GET_VRING_BASE, SET_VRING_KICK, SET_VRING_CALL, SET_VRING_ENABLE, GET_CONFIG,
 GET_INFLIGHT_FD, SET_INFLIGHT_FD) = 1, 2, 5, 6, 8, 9, 10, 11, 12, 13, 18, 24, 31, 32
READ, WRITE, FLUSH, GET_ID, DISCARD, WRITE_ZEROES = 0, 1, 4, 8, 11, 13
STATUS_OK, STATUS_IO_ERROR, STATUS_UNSUPPORTED = range(3)
FLAG_NEXT, FLAG_WRITE, FLAG_INDIRECT = 1, 2, 4
FEATURE_READ_ONLY = 1 << 5
FEATURE_LOG_ALL = 1 << 26
FEATURES = 1 << 9 | 1 << 30 | 1 << 32  # Flush, protocol features and virtio 1.
QUEUE_SIZE = 64
PAGE_SIZE = 4096
MEMORY_SIZE = 2 << 20
AVAILABLE_ADDRESS, USED_ADDRESS, HEADER_ADDRESS, STATUS_ADDRESS = range(
    PAGE_SIZE, 5 * PAGE_SIZE, PAGE_SIZE)
SLOT_COUNT = QUEUE_SIZE // 4
BUFFER_SIZE = 64 << 10
FIRST_BUFFER_ADDRESS = MEMORY_SIZE - SLOT_COUNT * BUFFER_SIZE
LOG_SIZE = MEMORY_SIZE // PAGE_SIZE // 8


def create_log():
    """Returns the file descriptor of an empty dirty log."""
    os.ftruncate(log := os.memfd_create("log"), LOG_SIZE)
    return log


def wait_for_socket(directory, volume_name):
    path = Path(directory, f"{volume_name}.sock")
    wait_until(path.exists, f"the socket {path}")
    return path


class FrontEnd:
    """Its memory and its in-flight table outlast its connections, like QEMU's."""

    def __init__(self, directory, volume_name):
        self.directory, self.volume_name = directory, volume_name
        self.memory_file = os.memfd_create("guest")
        os.ftruncate(self.memory_file, MEMORY_SIZE)
        self.memory = mmap.mmap(self.memory_file, MEMORY_SIZE)
        self.kick_event = os.eventfd(0)
        self.inflight_table = None
        self.has_device = False
        self.request_count = 0
        self.connect()

    def connect(self):
        path = wait_for_socket(self.directory, self.volume_name)
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        with contextlib.chdir(path.parent):  # The whole path may exceed 107 bytes.
            wait_until(lambda: self.socket.connect_ex(path.name) == 0, f"a listener at {path}")

    def send(self, code, payload=b"", descriptors=()):
        socket.send_fds(self.socket, [struct.pack("III", code, 1, len(payload)) + payload],
                        descriptors)

    def receive_reply(self):
        reply, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 1)
        if not reply:
            raise ConnectionResetError
        return reply[12:], descriptors

    def query(self, code, payload=b"", descriptors=()):
        self.send(code, payload, descriptors)
        return self.receive_reply()[0]

    def get_features(self):
        return int.from_bytes(self.query(GET_FEATURES), "little")

    def get_size(self):
        reply = self.query(GET_CONFIG, struct.pack("IIIxxxxxxxx", 0, 8, 0))
        return 512 * int.from_bytes(reply[12:], "little")

    def create_device(self):
        self.get_size()
        self.has_device = True

    def start_queue(self, log=None):
        """`log` is from create_log, during a migration."""
        self.get_features()
        if not self.has_device:
            self.create_device()
        if self.inflight_table is None:
            self.send(GET_INFLIGHT_FD, struct.pack("QQHHI", 0, 0, 1, QUEUE_SIZE, 0))
            self.inflight_table = self.receive_reply()
        self.send(SET_FEATURES, struct.pack("Q", FEATURES | (FEATURE_LOG_ALL if log else 0)))
        self.send(SET_INFLIGHT_FD, *self.inflight_table)
        self.send(SET_MEM_TABLE, struct.pack("IIQQQQ", 1, 0, 0, MEMORY_SIZE, 0, 0),
                  [self.memory_file])
        self.send(SET_VRING_NUM, struct.pack("II", 0, QUEUE_SIZE))
        self.send(SET_VRING_BASE, struct.pack("II", 0, len(self.list_used_heads())))
        self.set_ring_addresses(is_logged=bool(log))
        self.send(SET_VRING_KICK, bytes(8), [self.kick_event])
        if log:
            self.send_log(log)
        self.send(SET_VRING_ENABLE, struct.pack("II", 0, 1))
        self.get_features()
        return self

    def send_log(self, log):
        self.query(SET_LOG_BASE, struct.pack("QQ", LOG_SIZE, 0), [log])

    def set_logging(self, is_logging):
        self.send(SET_FEATURES, struct.pack("Q", FEATURES | (FEATURE_LOG_ALL if is_logging else 0)))
        self.set_ring_addresses(is_logged=is_logging)
        self.get_features()

    def set_ring_addresses(self, is_logged=False):
        self.send(SET_VRING_ADDR, struct.pack("IIQQQQ", 0, is_logged, 0, USED_ADDRESS,
                                              AVAILABLE_ADDRESS, USED_ADDRESS))

    def stop_and_close(self):
        self.query(GET_VRING_BASE, bytes(8))
        self.socket.close()

    def wait_for_close(self):
        with contextlib.suppress(ConnectionResetError):
            assert self.socket.recv(1) == b""

    def store_descriptor(self, index, address, size, flags, next_index=0):
        struct.pack_into("QIHH", self.memory, 16 * index, address, size, flags, next_index)

    def add_head(self, head):
        struct.pack_into("H", self.memory,
                         AVAILABLE_ADDRESS + 4 + 2 * (self.request_count % QUEUE_SIZE), head)
        self.request_count += 1
        struct.pack_into("H", self.memory, AVAILABLE_ADDRESS + 2, self.request_count)

    def send_kick(self):
        os.eventfd_write(self.kick_event, 1)

    def add_request(self, command, offset=0, data=b"", read_size=0):
        """Returns the head descriptor. A front end takes up to SLOT_COUNT requests."""
        assert self.request_count < SLOT_COUNT
        head = 4 * self.request_count
        struct.pack_into("IIQ", self.memory, HEADER_ADDRESS + 16 * head, command, 0, offset // 512)
        address = get_buffer_address(head)
        self.memory[address:address + len(data)] = data
        self.memory[STATUS_ADDRESS + head] = 0xff
        self.store_descriptor(head, HEADER_ADDRESS + 16 * head, 16, FLAG_NEXT, head + 1)
        self.store_descriptor(head + 1, address, read_size or len(data),
                              FLAG_NEXT | (FLAG_WRITE if read_size else 0), head + 2)
        self.store_descriptor(head + 2, STATUS_ADDRESS + head, 1, FLAG_WRITE)
        self.add_head(head)
        return head

    def list_used_heads(self):
        [count] = struct.unpack_from("H", self.memory, USED_ADDRESS + 2)
        return list(struct.unpack_from("I4x" * count, self.memory, USED_ADDRESS + 4))

    def wait_for_status(self, head):
        self.send_kick()
        wait_until(lambda: head in self.list_used_heads(), f"the request at descriptor {head}")
        return self.memory[STATUS_ADDRESS + head]

    def execute(self, *arguments, **options):
        return self.wait_for_status(self.add_request(*arguments, **options))

    def read(self, offset, size, command=READ):
        head = self.add_request(command, offset, read_size=size)
        assert self.wait_for_status(head) == STATUS_OK
        return self.memory[get_buffer_address(head):get_buffer_address(head) + size]


def get_buffer_address(head):
    return FIRST_BUFFER_ADDRESS + head // 4 * BUFFER_SIZE
