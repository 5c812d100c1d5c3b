"""A host that uses one volume after another, each from its creation to its deletion."""

import contextlib
import errno
import itertools
import math
import random
from collections.abc import Iterator

from fault_campaign.target import Target
from harness import CommandError, wait_until
from promise_check.checker import Violation
from promise_check.connections import LibraryConnection
from promise_check.history import ZEROS, Kind, Request
from promise_check.recorder import Recorder
from promise_check.workload import (SECTORS_PER_MIB, Volume, draw_boundaries, generate_requests,
                                    generate_scan)

# Every volume is renamed to it, so that requests of a deleted volume meet a successor.
REUSED_NAME = "reused"
MAX_SIZE_SECTORS = 40 * SECTORS_PER_MIB
REQUESTS_PER_STEP = 60
FIRST_REQUEST_ID = 1 << 48


class VolumeLifecycle:
    """The history names each volume by its first name, and has no request after its deletion."""

    def __init__(self, target: Target, generator: random.Random) -> None:
        self.target = target
        self.generator = generator
        self.history: list[Request] = []
        self.volume_count = 0

    def use_next_volume(self) -> None:
        self.volume_count += 1
        boundaries = draw_boundaries(self.generator, 0, MAX_SIZE_SECTORS, 1000)
        volume = Volume(f"short-lived-{self.volume_count}",
                        self.generator.choice(["write-back", "write-through"]),
                        boundaries[:self.generator.randrange(2, 200)], 4, (1, 1))
        self.request_ids = itertools.count(FIRST_REQUEST_ID)
        self.requests = generate_requests([volume], self.generator, 2 * FIRST_REQUEST_ID)
        self.change_volume(volume.name, volume.get_size(), "create", volume.name, "--size",
                           volume.get_size(), "--policy", volume.policy)
        self.connection = wait_until(lambda: self.try_connection(volume.name), "a connection")
        self.recorder = Recorder("lifecycle", lambda: self.connection)
        try:
            self.write_and_verify(volume)
            self.change_volume(REUSED_NAME, volume.get_size(), "rename", volume.name, REUSED_NAME)
            self.grow_volume(volume, boundaries)
            self.write_and_verify(volume)
            self.check_deletion_guard(volume)
            self.trim_long_range(volume, self.generator.choice(boundaries[:50]))
            self.write_and_verify(volume)
            self.history += self.recorder.history
            self.delete_volume(volume)
        finally:
            self.connection.close()

    def try_connection(self, volume_name: str) -> LibraryConnection | None:
        with contextlib.suppress(ConnectionError):
            return LibraryConnection(self.target.config_path, [volume_name])
        return None

    def change_volume(self, name: str, expected_size: int | None, *arguments: object) -> None:
        """A command that has timed out may have taken effect, so its repetition may be refused."""
        def try_command() -> bool:
            if self.target.run_command("volume", *arguments, expected_status=None).returncode == 0:
                return True
            with contextlib.suppress(CommandError):
                sizes = {entry["name"]: entry["size_bytes"]
                         for entry in self.target.run_query("volume", "list")}
                return sizes.get(name) == expected_size
            return False

        wait_until(try_command, f"the effect of volume {arguments}")

    def send_requests(self, requests: Iterator[Request]) -> None:
        self.recorder.send_requests(self.connection, requests, 0, math.inf)

    def send_request(self, volume: Volume, kind: Kind, first_sector: int) -> None:
        self.send_requests(iter([Request(next(self.request_ids), kind, volume.name, first_sector,
                                         volume.boundaries[-1])]))

    def write_and_verify(self, volume: Volume) -> None:
        self.send_request(volume, "write", volume.boundaries[-2])
        self.send_requests(itertools.islice(self.requests, REQUESTS_PER_STEP))
        self.send_requests(generate_scan([volume], "read", self.request_ids))

    def grow_volume(self, volume: Volume, boundaries: list[int]) -> None:
        volume.boundaries = boundaries
        self.change_volume(REUSED_NAME, volume.get_size(), "resize", REUSED_NAME, "--size",
                           volume.get_size(), "--allow-large-growth")

        def try_query() -> int | None:
            with contextlib.suppress(ConnectionError):
                return self.connection.get_volume_size(volume.name)
            return None

        if (size := wait_until(try_query, "the volume's size")) != volume.get_size():
            raise Violation(f"{volume.name} has {size} bytes after a resize to {volume.get_size()}")

    def trim_long_range(self, volume: Volume, first_sector: int) -> None:
        """Above 32 MiB only each block is atomic, so nothing is read until the trim succeeds."""
        def try_trim() -> bool:
            self.send_request(volume, "trim", first_sector)
            return self.recorder.history[-1].result != errno.ENOSPC

        wait_until(try_trim, "space for the partial block of a trim")

    def check_deletion_guard(self, volume: Volume) -> None:
        self.send_request(volume, "read", volume.boundaries[-2])
        read = self.recorder.history[-1]
        if any(write_id != ZEROS for _, _, write_id in read.runs) and self.target.run_command(
                "volume", "delete", REUSED_NAME, "--detach", expected_status=None).returncode == 0:
            raise Violation("a volume with data was deleted without --accept-data-loss", read)

    def delete_volume(self, volume: Volume) -> None:
        """Requests race with the deletion, and get no error but ENODEV, or ENOSPC."""
        with self.target.start_command("volume", "delete", REUSED_NAME, "--accept-data-loss",
                                       "--detach") as process:
            self.recorder.history = []
            # A submission is refused once the host has adopted the deletion.
            with contextlib.suppress(ConnectionError):
                self.send_requests(itertools.takewhile(lambda _: process.poll() is None,
                                                       self.requests))
        if process.returncode != 0:
            self.change_volume(REUSED_NAME, None, "delete", REUSED_NAME, "--accept-data-loss",
                               "--detach")

        def poll_replies() -> bool:
            for request, result, data in self.connection.poll_replies(0):
                request.result = result
            return not self.connection.pending

        wait_until(poll_replies, f"the replies for the deleted {volume.name}")
        for request in self.recorder.history:
            if request.result not in (None, 0, errno.ENODEV, errno.ENOSPC):
                raise Violation("unexpected error during a deletion", request)
