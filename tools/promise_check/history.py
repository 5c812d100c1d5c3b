"""The record of a run. Times are seconds of the system's monotonic clock."""

import dataclasses
import math
from collections.abc import Iterator
from typing import Literal

SECTOR_SIZE = 512
SECTORS_PER_BLOCK = 8
# The write IDs that a read reports for sectors that no write produced.
ZEROS = 0
CORRUPT = -1

Kind = Literal["read", "write", "trim", "flush"]
# (first_sector, end_sector, write_id)
Run = tuple[int, int, int]


@dataclasses.dataclass(slots=True)
class Request:
    request_id: int
    kind: Kind
    volume_name: str
    first_sector: int
    end_sector: int
    host_name: str = ""
    start_time: float = 0
    # When the host learned that the request can no longer take effect.
    end_time: float = math.inf
    # 0, an errno value, or None without a reply.
    result: int | None = None
    # The request's session was opened between these times.
    connect_time: float = 0
    session_start_time: float = 0
    runs: tuple[Run, ...] = ()
    # A read that was sent as NBD_CMD_BLOCK_STATUS. Its runs are the reported zeros only.
    is_block_status: bool = False
    is_fua: bool = False

    def is_modification(self) -> bool:
        return self.kind in ("write", "trim")

    def get_offset(self) -> int:
        return self.first_sector * SECTOR_SIZE

    def get_length(self) -> int:
        return (self.end_sector - self.first_sector) * SECTOR_SIZE


@dataclasses.dataclass
class Restriction:
    """A fence or a revocation of all of a host's write access."""

    host_name: str
    closes_sessions: bool
    start_time: float
    # When the command succeeded.
    effective_time: float = math.inf
    # When the command that restores the access started, and when it succeeded.
    release_time: float = math.inf
    end_time: float = math.inf

    def forbids_request(self, request: Request) -> bool:
        """A request that is unfinished at release_time may use the restored grant."""
        if request.host_name != self.host_name:
            return False
        if self.closes_sessions and request.session_start_time < self.start_time:
            return True
        return request.end_time < self.release_time


@dataclasses.dataclass
class Loss:
    """The destruction of every copy of some data."""

    # The volumes that `recover` has named.
    volume_names: list[str]
    start_time: float
    # When the command that accepts it started, and when every range was online again.
    accept_time: float
    online_time: float
    # When the volumes had been trimmed, so that their contents are defined again.
    end_time: float
    # P4: between these times at most one controller was running.
    write_through_times: tuple[float, float] = (0, 0)
    # P7: the volumes that keep their flushed and FUA writes. None does in a loss of disks.
    durable_volume_names: tuple[str, ...] = ()
    # What `recover` has listed, as (volume_name, first_sector, end_sector).
    lost_ranges: tuple[tuple[str, int, int], ...] = ()

    def preserves_write(self, write: Request, last_flush_time: float = -math.inf) -> bool:
        first_time, last_time = self.write_through_times
        return write.result == 0 and (
            self.online_time < write.start_time
            or first_time < write.start_time < write.end_time < last_time
            or (write.volume_name in self.durable_volume_names
                and (write.is_fua or write.end_time < last_flush_time)))

    def has_lost_sector(self, volume_name: str, first_sector: int, end_sector: int) -> bool:
        return any(name == volume_name and first < end_sector and first_sector < end
                   for name, first, end in self.lost_ranges)

    def subtract_lost_ranges(self, volume_name: str, run: Run) -> Iterator[Run]:
        first_sector, end_sector, write_id = run
        for first, end in sorted(
                (first, end) for name, first, end in self.lost_ranges
                if name == volume_name and first < end_sector and first_sector < end):
            if first_sector < first:
                yield first_sector, first, write_id
            first_sector = max(first_sector, end)
        if first_sector < end_sector:
            yield first_sector, end_sector, write_id

    def allows_error(self, request: Request, history: list[Request]) -> bool:
        """A write that spans slices leaves all its blocks locked if its first block is lost."""
        name, first, end = request.volume_name, request.first_sector, request.end_sector
        if not (name in self.volume_names and self.start_time < request.end_time
                and request.connect_time < self.online_time):
            return False
        return (request.kind == "flush" or self.accept_time < request.end_time
                or self.has_lost_sector(name, first, end)
                or any(write.is_modification() and write.volume_name == name
                       and write.first_sector < end + SECTORS_PER_BLOCK
                       and first - SECTORS_PER_BLOCK < write.end_sector
                       and write.start_time < request.end_time
                       and self.has_lost_sector(name, write.first_sector, write.first_sector + 1)
                       for write in history))

    def requires_error(self, request: Request) -> bool:
        return (request.volume_name in self.volume_names and self.online_time < request.start_time
                and request.session_start_time < self.accept_time)

    def allows_old_data(self, request: Request) -> bool:
        return (request.kind == "read" and request.volume_name in self.volume_names
                and self.accept_time < request.end_time and request.start_time < self.end_time)
