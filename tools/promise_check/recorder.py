"""Sends a host's requests, and records each with its times and its outcome."""

import contextlib
import dataclasses
import errno
import itertools
import math
import multiprocessing
import os
import pickle
import random
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.waiting import DEFAULT_TIMEOUT_SECONDS
from promise_check.connections import Connection
from promise_check.history import Request
from promise_check.workload import Volume, decode_sectors, encode_sectors, generate_requests

RECONNECT_DELAY_SECONDS = 0.1
MAX_POLL_MILLISECONDS = 20
SESSION_ERRORS = (errno.ESHUTDOWN, errno.ENOTCONN)
# The library's threads do not survive fork().
PROCESS_CONTEXT = multiprocessing.get_context("spawn")


@dataclasses.dataclass
class Recorder:
    host_name: str
    connect: Callable[[], Connection]
    is_nbd: bool = False
    queue_depth: int = 24
    # How often the host closes its connection with requests in flight.
    mean_session_seconds: float = 8
    # The host reconnects after these. A connection from before a loss gets EIO for good.
    session_errors: tuple[int, ...] = (*SESSION_ERRORS, errno.EIO)
    history: list[Request] = dataclasses.field(default_factory=list)
    # Writes that were unanswered when an NBD connection closed.
    abandoned_writes: list[Request] = dataclasses.field(default_factory=list)

    def run_session(self, requests: Iterator[Request], interval_seconds: float,
                    abandon_time: float) -> bool:
        """Returns whether requests was exhausted, and all of them were answered."""
        connect_time = time.monotonic()
        connection = self.connect()
        first_index = len(self.history)
        try:
            return self.send_requests(connection, requests, interval_seconds, abandon_time)
        finally:
            for request in self.history[first_index:]:
                request.connect_time = connect_time
            unanswered = [request for request in self.history[first_index:]
                          if request.result is None]
            if connection.close():
                for request in unanswered:
                    request.end_time = time.monotonic()
            elif self.is_nbd:
                self.abandoned_writes += unanswered

    def send_requests(self, connection: Connection, requests: Iterator[Request],
                      interval_seconds: float, abandon_time: float) -> bool:
        session_start_time = due_time = time.monotonic()
        pending_count, is_exhausted, has_failed = 0, False, False
        burst_size = self.queue_depth // 6
        while pending_count or not is_exhausted:
            while pending_count < self.queue_depth and time.monotonic() >= due_time:
                if (request := next(requests, None)) is None:
                    is_exhausted = True
                    break
                request.session_start_time = session_start_time
                self.submit_request(connection, request)
                pending_count += 1
                # Bursts make requests overlap even at a low rate.
                if request.request_id % burst_size == 0:
                    due_time = time.monotonic() + burst_size * interval_seconds
            if has_failed or time.monotonic() > abandon_time:
                return False
            delay_ms = math.ceil((due_time - time.monotonic()) * 1000)
            replies = connection.poll_replies(delay_ms if delay_ms > 0 else MAX_POLL_MILLISECONDS)
            end_time = time.monotonic()
            for request, result, data in replies:
                request.end_time, request.result = end_time, result
                self.record_reply(request, data)
                pending_count -= 1
                has_failed |= result in self.session_errors
        return True

    def submit_request(self, connection: Connection, request: Request) -> None:
        if request.kind == "write":
            data = encode_sectors(request.first_sector, request.end_sector, request.request_id)
        else:
            data = bytearray(b"\xa5" * request.get_length() if request.kind == "read" else b"")
        request.host_name, request.start_time = self.host_name, time.monotonic()
        self.history.append(request)
        connection.submit_request(request, data)

    def record_reply(self, request: Request, data: bytearray) -> None:
        if request.result == 0 and request.kind == "read":
            if not request.is_block_status:
                request.runs = decode_sectors(request.first_sector, data)
        elif request.result == 0 and request.is_modification():
            # docs/nbd.md: a server holds a new connection's writes until the old ones are final.
            for write in self.abandoned_writes:
                if write.volume_name == request.volume_name:
                    write.end_time = min(write.end_time, request.end_time)
            self.abandoned_writes = [write for write in self.abandoned_writes
                                     if write.end_time == math.inf]


class HostProcess:
    """Runs a recorder in its own process, so that it can be paused."""

    def __init__(self, recorder: Recorder, volumes: list[Volume], seed: int, host_index: int,
                 rate: float, directory: Path) -> None:
        self.name = recorder.host_name
        self.history_path = directory / f"{self.name}.history"
        self.is_stopping = PROCESS_CONTEXT.Event()
        self.process = PROCESS_CONTEXT.Process(
            target=self.record_history, args=(recorder, volumes, seed, host_index, rate))
        self.process.start()

    def record_history(self, recorder: Recorder, volumes: list[Volume], seed: int, host_index: int,
                       rate: float) -> None:
        generator = random.Random(f"{seed} {host_index}")
        requests = itertools.takewhile(lambda _: not self.is_stopping.is_set(),
                                       generate_requests(volumes, generator, host_index << 32))
        while not self.is_stopping.is_set():
            session_seconds = generator.expovariate(1) * recorder.mean_session_seconds
            with contextlib.suppress(ConnectionError):
                recorder.run_session(requests, 1 / rate, time.monotonic() + session_seconds)
            time.sleep(RECONNECT_DELAY_SECONDS)
        self.history_path.write_bytes(pickle.dumps(recorder.history))

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        assert self.process.pid is not None
        os.kill(self.process.pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.process.pid, signal.SIGCONT)

    def collect_history(self) -> list[Request]:
        self.is_stopping.set()
        self.process.join(DEFAULT_TIMEOUT_SECONDS)
        if self.process.exitcode != 0:
            raise ChildProcessError(f"host {self.name} has exit code {self.process.exitcode}")
        history: list[Request] = pickle.loads(self.history_path.read_bytes())
        self.history_path.unlink()
        return history
