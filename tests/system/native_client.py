"""The native protocol as docs/wire-format.md describes it, for peers that the product never is."""

import ctypes
import hmac
import os
import socket
import struct
import tomllib

HEADER = struct.Struct("<IHHI")
CHECKSUMS_SIZE = 12
HELLO, HELLO_REPLY, REFUSAL, CHALLENGE, PROOF, IO_REQUEST, IO_REPLY = 1, 2, 6, 7, 8, 16, 17
TYPES_WITHOUT_CHECKSUMS = {HELLO, CHALLENGE, PROOF, REFUSAL}
ADMINISTRATOR_ROLE, HOST_ROLE = 1, 2
READ = 1
PING_BODY = struct.pack("<52xB43x", 5)
SESSION_CLOSED = 5
TIMEOUT_SECONDS = 30
ISAL = ctypes.CDLL("libisal.so.2")


def compute_checksum(data):
    return ~ISAL.crc32_iscsi(data, len(data), -1) & 0xffffffff


def encode_frame(frame_type, body):
    header = HEADER.pack(len(body), frame_type, 0, 0)
    if frame_type not in TYPES_WITHOUT_CHECKSUMS:
        header += struct.pack("<II", len(body), compute_checksum(body))
        header += struct.pack("<I", compute_checksum(header))
    return header + body


def compute_mac(key, label, *parts):
    return hmac.digest(key, label + b"\0" + b"".join(parts), "sha256")


def get_shard_address(cluster, controller_name="controller-1"):
    controllers = tomllib.loads((cluster.directory / "cluster.toml").read_text())["controller"]
    [controller] = [entry for entry in controllers if entry["name"] == controller_name]
    return controller["address"], controller["port"] + 1


class NativeClient:
    """An authenticated connection of the host or the administrator whose file is config_path."""

    def __init__(self, address, config_path, min_version=4, max_version=4):
        config = tomllib.loads(config_path.read_text())
        self.socket = socket.create_connection(address, TIMEOUT_SECONDS)
        role = HOST_ROLE if config["role"] == "host" else ADMINISTRATOR_ROLE
        body = struct.pack("<IHHQ16x32xII", max_version, 0, min_version,
                           int(config["cluster_id"], 16),
                           role | config.get("administrator_id", 1) << 8,
                           config.get("key_version", 0))
        body += os.urandom(32) + config.get("host_name", "").encode()
        secret = compute_mac(bytes.fromhex(config["key"]), b"symblock hello",
                             self.send_frame(HELLO, body))
        challenge = self.receive_frame(CHALLENGE)
        node_proof, own_proof = (
            compute_mac(secret, b"symblock proof", struct.pack("<H", frame_type), challenge[:32])
            for frame_type in (CHALLENGE, PROOF))
        assert challenge[32:] == node_proof
        self.send_frame(PROOF, own_proof)
        self.receive_frame(HELLO_REPLY)

    def send_frame(self, frame_type, body):
        """Returns the frame."""
        frame = encode_frame(frame_type, body)
        self.socket.sendall(frame)
        return frame

    def receive_bytes(self, size):
        data = b""
        while len(data) < size:
            if not (part := self.socket.recv(size - len(data))):
                raise ConnectionResetError("the node closed the connection")
            data += part
        return data

    def receive_frame(self, expected_type):
        """Returns the body of the next frame that is not empty, as map notices are."""
        size = 0
        while size == 0:
            size, frame_type, _, _ = HEADER.unpack(self.receive_bytes(HEADER.size))
            if frame_type not in TYPES_WITHOUT_CHECKSUMS:
                self.receive_bytes(CHECKSUMS_SIZE)
        body = self.receive_bytes(size)
        assert frame_type == expected_type, body
        return body

    def request_read(self, session_id, volume_id):
        """Returns the status of a read of the volume's first block."""
        self.send_frame(IO_REQUEST,
                        struct.pack("<6QIB43x", 1, session_id, 0, 0, volume_id, 0, 4096, READ))
        return struct.unpack_from("<QI", self.receive_frame(IO_REPLY))[1]
