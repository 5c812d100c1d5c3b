"""A volume opened through NBD, with a timeout on every request."""

import contextlib
import time

import nbd

from harness.waiting import DEFAULT_TIMEOUT_SECONDS

MAX_REQUEST_SIZE = 1 << 20
POLL_TIMEOUT_MILLISECONDS = 100


class DisconnectingHandle(nbd.NBD):  # type: ignore[misc]
    def __del__(self) -> None:
        """Without NBD_CMD_DISC, the cluster would expect this client to reconnect."""
        with contextlib.suppress(nbd.Error):
            self.aio_disconnect()
        super().__del__()


class Disk:
    """A failed request raises nbd.Error, whose errnum attribute is the errno value."""

    def __init__(self, uri: str) -> None:
        self.handle = DisconnectingHandle()
        # Leaves the validation of requests to the server.
        self.handle.set_strict_mode(0)
        self.handle.connect_uri(uri)
        self.size: int = self.handle.get_size()

    def poll_request(self, cookie: int, timeout_seconds: float) -> bool:
        """Returns whether the request completed within timeout_seconds."""
        deadline = time.monotonic() + timeout_seconds
        while not self.handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return False
            self.handle.poll(POLL_TIMEOUT_MILLISECONDS)
        return True

    def wait_for_request(self, cookie: int) -> None:
        if not self.poll_request(cookie, DEFAULT_TIMEOUT_SECONDS):
            raise TimeoutError(f"no reply to NBD request {cookie} in {DEFAULT_TIMEOUT_SECONDS} s")

    def submit_write(self, data: bytes, offset: int) -> int:
        return int(self.handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset))

    def submit_read(self, length: int, offset: int) -> tuple[int, nbd.Buffer]:
        buffer = nbd.Buffer(length)
        return self.handle.aio_pread(buffer, offset), buffer

    def write(self, data: bytes, offset: int = 0) -> None:
        """Sends one request per MAX_REQUEST_SIZE bytes, in order."""
        for start in range(0, len(data), MAX_REQUEST_SIZE):
            part = data[start:start + MAX_REQUEST_SIZE]
            self.wait_for_request(self.submit_write(part, offset + start))

    def read(self, length: int, offset: int = 0) -> bytes:
        parts = []
        for start in range(0, length, MAX_REQUEST_SIZE):
            cookie, buffer = self.submit_read(min(MAX_REQUEST_SIZE, length - start), offset + start)
            self.wait_for_request(cookie)
            parts.append(buffer.to_bytearray())
        return b"".join(parts)

    def trim(self, length: int, offset: int = 0) -> None:
        self.wait_for_request(self.handle.aio_trim(length, offset))
