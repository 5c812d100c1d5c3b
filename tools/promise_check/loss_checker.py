"""Checks the reads between the acceptance of a loss and the trim that follows it.

In a lost range they may return old data, which the history checker does not see. They must still
return every write that the loss cannot have affected, and the old data of a sector must not change.
"""

import bisect
import collections
import dataclasses
import itertools
import math
from collections.abc import Iterator

from promise_check.checker import Violation, VolumeChecker, get_deadline
from promise_check.history import ZEROS, Loss, Request, Run


def confirm_surviving_writes(history: list[Request], loss: Loss) -> Iterator[Request]:
    """A write that a read saw in a lost range counts as acknowledged for its other sectors."""
    read_times: dict[tuple[str, int], float] = {}
    for read in sorted(filter(loss.allows_old_data, history), key=lambda read: read.end_time):
        for _, _, write_id in read.runs:
            read_times.setdefault((read.volume_name, write_id), read.end_time)
    for request in history:
        read_time = read_times.get((request.volume_name, request.request_id))
        run = request.first_sector, request.end_sector, request.request_id
        if (request.kind == "write" and request.result != 0 and read_time is not None
                and any(loss.subtract_lost_ranges(request.volume_name, run))):
            yield dataclasses.replace(request, result=0,
                                      end_time=min(read_time, get_deadline(request, [])))
        else:
            yield request


def remove_old_data(history: list[Request], loss: Loss) -> list[Request]:
    """Returns the history in which lost ranges show only the writes that followed the loss."""
    new_writes = {(request.volume_name, request.request_id) for request in history
                  if request.kind == "write" and loss.online_time < request.start_time}

    def filter_runs(read: Request) -> Iterator[Run]:
        for run in read.runs:
            if (read.volume_name, run[2]) in new_writes:
                yield run
            else:
                yield from loss.subtract_lost_ranges(read.volume_name, run)

    return [dataclasses.replace(request, runs=tuple(filter_runs(request)))
            if loss.allows_old_data(request) else request
            for request in confirm_surviving_writes(history, loss)]


def check_accepted_loss(history: list[Request], loss: Loss) -> None:
    for request in filter(loss.requires_error, history):
        if request.result == 0:
            raise Violation("a connection from before an accepted loss was served", request)
    for name in loss.volume_names:
        requests = [request for request in history if request.volume_name == name]
        LossChecker(requests, loss).check_requests()


class LossChecker(VolumeChecker):
    def __init__(self, requests: list[Request], loss: Loss) -> None:
        super().__init__(requests, [])
        self.loss = loss
        # A connection from before the acceptance must not flush successfully after it either.
        last_flush_time = max((request.start_time for request in requests
                               if request.kind == "flush" and request.result == 0
                               and request.session_start_time < loss.accept_time),
                              default=-math.inf)
        for write_id, write in self.writes.items():
            if write.end_time < loss.accept_time:
                self.deadlines[write_id] = min(self.deadlines[write_id], loss.accept_time)
        self.reads = list(filter(loss.allows_old_data, self.reads))
        # Blocks are destaged separately, so a loss may keep any part of a write.
        self.boundaries = sorted({*self.boundaries,
                                  *(run[0] for read in self.reads for run in read.runs)})
        self.durable_ids = self.list_by_range({write_id for write_id, write in self.writes.items()
                                               if loss.preserves_write(write, last_flush_time)})
        self.latest_writes: dict[int, list[Request]] = {
            index: list(itertools.accumulate(map(self.writes.__getitem__, write_ids), get_later))
            for index, write_ids in self.durable_ids.items()}
        self.trims: dict[int, list[Request]] = collections.defaultdict(list)
        for write in sorted(self.writes.values(), key=lambda write: write.start_time):
            if write.kind == "trim":
                for index in self.get_ranges(write.first_sector, write.end_sector):
                    self.trims[index].append(write)
        # By range: the old write that a read returned after the acceptance, and that read.
        self.old_reads: dict[int, tuple[int, Request]] = {}

    def check_requests(self) -> None:
        for read in self.reads:
            for first_sector, end_sector, write_id in read.runs:
                if write_id != ZEROS:
                    self.check_origin(read, first_sector, end_sector, write_id)
                for index in self.get_ranges(first_sector, end_sector):
                    self.check_range(index, write_id, read)

    def get_latest_deadline(self, range_index: int, write_id: int, read: Request) -> float:
        if write_id != ZEROS:
            return self.deadlines[write_id]
        trims = self.trims[range_index]
        count = bisect.bisect_left(trims, read.end_time, key=lambda trim: trim.start_time)
        return max((self.deadlines[trim.request_id] for trim in trims[:count]), default=-math.inf)

    def check_range(self, index: int, write_id: int, read: Request) -> None:
        deadline = self.get_latest_deadline(index, write_id, read)
        count = self.count_deadlines_before(self.durable_ids[index], read.start_time)
        if count and deadline < self.latest_writes[index][count - 1].start_time:
            raise Violation(f"sector {self.boundaries[index]} lacks a write that the loss cannot "
                            "have affected", read, self.latest_writes[index][count - 1])
        if deadline <= self.loss.accept_time and self.loss.online_time < read.start_time:
            old_id, old_read = self.old_reads.setdefault(index, (write_id, read))
            if old_id != write_id:
                raise Violation(f"sector {self.boundaries[index]} changed without a write after "
                                "the loss was accepted", old_read, read)


def get_later(first: Request, second: Request) -> Request:
    return max(first, second, key=lambda request: request.start_time)
