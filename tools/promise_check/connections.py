"""A host's connection to all volumes, through the C library or through libnbd."""

import ctypes
import functools
import itertools
import select
import socket
import urllib.parse
from pathlib import Path
from typing import Any, Protocol

import nbd

from harness import find_binary
from promise_check.history import SECTOR_SIZE, ZEROS, Request

MAX_QUEUE_DEPTH = 512
ERROR_SIZE = 512
SYMBLOCK_WRITE_FUA = 1
# One of this many reads over NBD is sent as a block status request.
BLOCK_STATUS_INTERVAL = 4

# (request, 0 or an errno value, the data of a read)
Reply = tuple[Request, int, bytearray]


class Connection(Protocol):
    """Methods raise ConnectionError if the connection cannot be opened or is lost."""

    def submit_request(self, request: Request, data: bytearray) -> None: ...

    def poll_replies(self, timeout_ms: int) -> list[Reply]: ...

    def close(self) -> bool:
        """Returns whether unanswered writes can no longer take effect."""


class Completion(ctypes.Structure):
    _fields_ = [("user_data", ctypes.c_void_p), ("result", ctypes.c_int)]


class LibraryConnection:
    """Uses its queues in turn. Each has its own session and sockets."""

    def __init__(self, config_path: Path, volume_names: list[str], queue_count: int = 1) -> None:
        self.library = ctypes.CDLL(str(find_binary().parents[1] / "lib" / "libsymblock.so"))
        self.cluster = ctypes.c_void_p()
        self.queues = [ctypes.c_void_p() for _ in range(queue_count)]
        self.next_queues = itertools.cycle(self.queues)
        self.volumes = {name: ctypes.c_void_p() for name in volume_names}
        self.pending: dict[int, tuple[Request, bytearray]] = {}
        try:
            self.call_function("open_cluster", bytes(config_path), ctypes.byref(self.cluster))
            for name, volume in self.volumes.items():
                self.call_function("open_volume", self.cluster, name.encode(), ctypes.byref(volume))
            for queue in self.queues:
                self.call_function("open_queue", self.cluster, MAX_QUEUE_DEPTH, ctypes.byref(queue))
        except ConnectionError:
            self.close()
            raise
        self.queues_by_descriptor = {self.library.symblock_get_queue_fd(queue): queue
                                     for queue in self.queues}
        self.poller = select.poll()
        for descriptor in self.queues_by_descriptor:
            self.poller.register(descriptor, select.POLLIN)

    def call_function(self, name: str, *arguments: Any) -> None:
        error = ctypes.create_string_buffer(ERROR_SIZE)
        if getattr(self.library, f"symblock_{name}")(*arguments, error) < 0:
            raise ConnectionError(f"symblock_{name}: {ctypes.string_at(ctypes.byref(error, 4))!r}")

    def get_volume_size(self, volume_name: str) -> int:
        size = ctypes.c_uint64()
        self.call_function("get_volume_size", self.volumes[volume_name], ctypes.byref(size))
        return size.value

    def submit_request(self, request: Request, data: bytearray) -> None:
        name = f"submit_{request.kind}"
        arguments: list[Any] = [next(self.next_queues), self.volumes[request.volume_name]]
        if request.kind != "flush":
            arguments += map(ctypes.c_uint64, (request.get_offset(), request.get_length()))
        if data:
            arguments.append(ctypes.byref(ctypes.c_char.from_buffer(data)))
        # The library has no flags for a trim.
        request.is_fua &= request.kind == "write"
        if request.is_fua:
            name = "submit_write_with_flags"
            arguments.append(SYMBLOCK_WRITE_FUA)
        self.call_function(name, *arguments, ctypes.c_void_p(id(request)))
        self.pending[id(request)] = request, data

    def poll_replies(self, timeout_ms: int) -> list[Reply]:
        completions = (Completion * MAX_QUEUE_DEPTH)()
        replies = []
        for descriptor, _ in self.poller.poll(timeout_ms):
            count = self.library.symblock_poll_completions(
                self.queues_by_descriptor[descriptor], completions, MAX_QUEUE_DEPTH, 0)
            for completion in completions[:count]:
                request, data = self.pending.pop(completion.user_data)
                replies.append((request, -completion.result, data))
        return replies

    def close(self) -> bool:
        results = [self.library.symblock_close_queue(queue, None) for queue in self.queues]
        for volume in self.volumes.values():
            self.library.symblock_close_volume(volume)
        self.library.symblock_close_cluster(self.cluster)
        return not any(results)


def connect_with_keepalive(server_uri: str) -> int:
    """Without keepalives, a handshake waits forever after a reset that only the server got."""
    address = urllib.parse.urlsplit(server_uri)
    connection = socket.create_connection((address.hostname, address.port or 0))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_NODELAY):
        connection.setsockopt(socket.IPPROTO_TCP, option, 1)
    return connection.detach()


def record_zeros(request: Request, context_name: str, offset: int, entries: list[int],
                 error: ctypes.c_int) -> int:
    """entries has a length and flags for each extent. The last one may exceed the request."""
    ends = itertools.accumulate(entries[::2], initial=offset)
    request.runs = tuple((first // SECTOR_SIZE, min(end // SECTOR_SIZE, request.end_sector), ZEROS)
                         for (first, end), flags in zip(itertools.pairwise(ends), entries[1::2])
                         if flags & nbd.STATE_ZERO)
    return 0


class NbdConnection:
    def __init__(self, server_uri: str, volume_names: list[str]) -> None:
        self.handles = {name: nbd.NBD() for name in volume_names}
        self.replies: list[Reply] = []
        try:
            for name, handle in self.handles.items():
                # Allows requests above the advertised maximum, which docs/nbd.md says are served.
                handle.set_strict_mode(0)
                handle.set_export_name(name)
                handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
                handle.connect_socket(connect_with_keepalive(server_uri))
        except (nbd.Error, OSError) as error:
            raise ConnectionError(str(error)) from error

    def submit_request(self, request: Request, data: bytearray) -> None:
        handle = self.handles[request.volume_name]
        buffer = nbd.Buffer.from_bytearray(data) if data else None
        replies = self.replies

        def complete_request(error: ctypes.c_int) -> int:
            is_read = buffer is not None and request.kind == "read"
            replies.append((request, error.value, buffer.to_bytearray() if is_read else data))
            return 1

        request.is_block_status = (request.kind == "read"
                                   and request.request_id % BLOCK_STATUS_INTERVAL == 0)
        submit = {"read": handle.aio_pread, "write": handle.aio_pwrite, "trim": handle.aio_trim}
        try:
            if request.is_block_status:
                handle.aio_block_status(request.get_length(), request.get_offset(),
                                        functools.partial(record_zeros, request), complete_request)
            elif request.kind == "flush":
                handle.aio_flush(complete_request)
            else:
                submit[request.kind](request.get_length() if buffer is None else buffer,
                                     request.get_offset(), completion=complete_request,
                                     flags=nbd.CMD_FLAG_FUA if request.is_fua else 0)
        except nbd.Error as error:
            raise ConnectionError(str(error)) from error

    def poll_replies(self, timeout_ms: int) -> list[Reply]:
        try:
            handles = {handle.aio_get_fd(): handle for handle in self.handles.values()}
            writers = [descriptor for descriptor, handle in handles.items()
                       if handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE]
            readable, writable, _ = select.select(handles, writers, [], timeout_ms / 1000)
            for descriptor in {*readable, *writable}:
                handles[descriptor].poll(0)
            if any(handle.aio_is_dead() or handle.aio_is_closed() for handle in handles.values()):
                raise ConnectionError("the NBD server closed the connection")
        except nbd.Error as error:
            raise ConnectionError(str(error)) from error
        replies = self.replies.copy()
        self.replies.clear()
        return replies

    def close(self) -> bool:
        """Drops the sockets without NBD_CMD_DISC, as a crashed client does."""
        self.handles.clear()
        return False
