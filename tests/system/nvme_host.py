"""A minimal NVMe/TCP host, which answers a probe only when a test tells it to."""

import select
import socket
import struct

from harness.waiting import DEFAULT_TIMEOUT_SECONDS

HOST_NQN = "nqn.2014-08.org.example:host"
SECTOR_SIZE = 512
FLUSH, WRITE, READ, SET_FEATURES, EVENT_REQUEST, FABRICS = 0x00, 0x01, 0x02, 0x09, 0x0c, 0x7f
INITIALIZE_REQUEST, COMMAND_CAPSULE, CONTROLLER_DATA = 0, 4, 7
PROPERTY_SET, CONNECT = 0, 1
CONFIGURATION_PROPERTY = 0x14
IN_CAPSULE_DESCRIPTOR, TRANSPORT_DESCRIPTOR = 0x01, 0x5a
DYNAMIC_CONTROLLER_ID = 0xffff
QUEUE_DEPTH = 32


class StatusError(Exception):
    """Its argument is the status of a failed command."""


class Queue:
    def __init__(self, endpoint, subsystem_nqn, queue_id, controller_id, source_address):
        address, _, port = endpoint.rpartition(":")
        self.socket = socket.create_connection((address, int(port)), DEFAULT_TIMEOUT_SECONDS,
                                               (source_address, 0))
        self.socket.sendall(struct.pack("<BBBBI120x", INITIALIZE_REQUEST, 0, 128, 0, 128))
        self.receive_pdu()
        self.send_command(FABRICS, CONNECT, (queue_id << 16, QUEUE_DEPTH - 1, 0),
                          struct.pack("<16xH238x256s256s256x", controller_id,
                                      subsystem_nqn.encode(), HOST_NQN.encode()))
        self.controller_id, _ = self.receive_response()

    def send_command(self, opcode, namespace_id=0, dwords=(0, 0, 0), data=b"", read_size=0):
        header_size = 72
        self.socket.sendall(struct.pack(
            "<BBBBI BB2xI16x 8xI3xB III12x",
            COMMAND_CAPSULE, 0, header_size, header_size if data else 0, header_size + len(data),
            opcode, 0x40, namespace_id,
            len(data) or read_size, IN_CAPSULE_DESCRIPTOR if data else TRANSPORT_DESCRIPTOR,
            *dwords) + data)

    def receive_bytes(self, size):
        data = b""
        while len(data) < size:
            if not (part := self.socket.recv(size - len(data))):
                raise ConnectionResetError("the target has closed the queue")
            data += part
        return data

    def receive_pdu(self):
        header = self.receive_bytes(8)
        return header + self.receive_bytes(int.from_bytes(header[4:], "little") - len(header))

    def receive_response(self):
        """Returns the command's result and its data."""
        data = b""
        while (pdu := self.receive_pdu())[0] == CONTROLLER_DATA:
            data += pdu[pdu[3]:]
        result, status = struct.unpack("<8xQ6xH", pdu)
        if status:
            raise StatusError(status >> 1)
        return result, data

    def has_input(self, timeout_seconds):
        return bool(select.select([self.socket], [], [], timeout_seconds)[0])


class Path:
    """An association with one I/O queue and no keep-alive timeout. It accesses the first block."""

    def __init__(self, cluster, controller_name, source_address="127.0.0.1"):
        target = (cluster.get_node(controller_name).nvme_endpoint,
                  cluster.get_status()["nvme_subsystem_nqn"])
        self.admin = Queue(*target, 0, DYNAMIC_CONTROLLER_ID, source_address)
        self.admin.send_command(FABRICS, PROPERTY_SET, (0, CONFIGURATION_PROPERTY, 1))
        self.admin.receive_response()
        self.io = Queue(*target, 1, self.admin.controller_id, source_address)
        self.admin.send_command(EVENT_REQUEST)

    def close(self):
        self.admin.socket.close()
        self.io.socket.close()

    def send_write(self, namespace_id, data):
        self.io.send_command(WRITE, namespace_id, (0, 0, len(data) // SECTOR_SIZE - 1), data)

    def wait_for_response(self):
        """Answers the probes until a command completes, and returns its data."""
        sockets = [self.admin.socket, self.io.socket]
        while select.select(sockets, [], [], DEFAULT_TIMEOUT_SECONDS)[0] == [self.admin.socket]:
            self.admin.receive_response()
            self.admin.send_command(EVENT_REQUEST)
        return self.io.receive_response()[1]

    def write(self, namespace_id, data):
        self.send_write(namespace_id, data)
        self.wait_for_response()

    def send_read(self, namespace_id, size):
        self.io.send_command(READ, namespace_id, (0, 0, size // SECTOR_SIZE - 1), read_size=size)

    def read(self, namespace_id, size):
        self.send_read(namespace_id, size)
        return self.wait_for_response()

    def flush(self, namespace_id):
        self.io.send_command(FLUSH, namespace_id)
        self.wait_for_response()
