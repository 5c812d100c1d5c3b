"""Decides whether a history is possible if every write takes effect at one instant.

That instant lies between the write's start_time and its deadline: the earliest of its reply, the
reply to a read that saw it, and a fence. A read that returns write W for a sector orders W after
every other write of that sector whose deadline precedes the read, and after the other writes that
the same read saw in that block. Such an order moves deadlines earlier, which orders more writes.
A cycle, or a deadline before start_time, is a violation. Every step is a necessary condition, so a
correct history always passes.
"""

import bisect
import collections
import graphlib
import itertools
import math

from promise_check.history import SECTORS_PER_BLOCK, ZEROS, Request, Restriction, Run


class Violation(Exception):
    """The history breaks a promise."""

    def __init__(self, description: str, *requests: Request) -> None:
        super().__init__("\n  ".join([description, *map(repr, requests)]))


def check_history(history: list[Request], restrictions: list[Restriction]) -> None:
    by_volume = collections.defaultdict(list)
    for request in history:
        by_volume[request.volume_name].append(request)
    for requests in by_volume.values():
        VolumeChecker(requests, restrictions).check_requests()


class VolumeChecker:
    """A range is the sectors between two adjacent ends of requests. Trims count as writes."""

    def __init__(self, requests: list[Request], restrictions: list[Restriction]) -> None:
        self.boundaries = sorted({sector for request in requests
                                  for sector in (request.first_sector, request.end_sector)})
        initial_trim = Request(ZEROS, "trim", "", self.boundaries[0], self.boundaries[-1],
                               start_time=-math.inf, end_time=-math.inf, result=0)
        self.writes = {request.request_id: request for request in [initial_trim, *requests]
                       if request.is_modification()}
        self.reads = [request for request in requests
                      if request.kind == "read" and request.result == 0]
        self.deadlines = {write_id: get_deadline(write, restrictions)
                          for write_id, write in self.writes.items()}
        self.applied_ids = {write_id for write_id, write in self.writes.items()
                            if write.result == 0}
        # By (range, write ID): the latest read that returned the write for the range.
        self.last_reads: dict[tuple[int, int], Request] = {}
        self.zero_reads: list[tuple[int, Request]] = []
        # By write ID: the writes that precede it, each with a read that proves it.
        self.predecessors: dict[int, dict[int, Request]] = collections.defaultdict(dict)

    def get_ranges(self, first_sector: int, end_sector: int) -> range:
        return range(bisect.bisect_right(self.boundaries, first_sector) - 1,
                     bisect.bisect_left(self.boundaries, end_sector))

    def check_requests(self) -> None:
        for read in self.reads:
            self.add_read(read)
        self.attribute_zeros()
        while True:
            self.order_overwritten_writes()
            if not self.propagate_deadlines():
                return

    def add_read(self, read: Request) -> None:
        for first_sector, end_sector, write_id in read.runs:
            ranges = self.get_ranges(first_sector, end_sector)
            if write_id == ZEROS:
                self.zero_reads += ((index, read) for index in ranges)
                continue
            self.check_origin(read, first_sector, end_sector, write_id)
            for index in ranges:
                self.add_observation(index, write_id, read)
        for left, right in itertools.pairwise(read.runs):
            if left[1] == right[0] and right[0] % SECTORS_PER_BLOCK != 0:
                self.order_within_block(read, left, right)

    def check_origin(self, read: Request, first_sector: int, end_sector: int,
                     write_id: int) -> None:
        write = self.writes.get(write_id)
        if not (write and write.kind == "write" and write.first_sector <= first_sector
                and end_sector <= write.end_sector):
            raise Violation(f"sector {first_sector} has data that no write stored there", read)

    def add_observation(self, range_index: int, write_id: int, read: Request) -> None:
        self.applied_ids.add(write_id)
        self.deadlines[write_id] = min(self.deadlines[write_id], read.end_time)
        if self.deadlines[write_id] < self.writes[write_id].start_time:
            raise Violation("a read returned a write that was forbidden or had not started", read,
                            self.writes[write_id])
        if read.start_time >= self.last_reads.get((range_index, write_id), read).start_time:
            self.last_reads[range_index, write_id] = read

    def order_within_block(self, read: Request, left: Run, right: Run) -> None:
        """A block is read at one instant, so a write that covers both runs lost to the other."""
        sector = right[0]
        if self.boundaries[bisect.bisect_left(self.boundaries, sector)] != sector:
            raise Violation(f"the block is torn at sector {sector}", read)
        for write_id, other_id in ((left[2], right[2]), (right[2], left[2])):
            write = self.writes[write_id]
            if ZEROS not in (write_id, other_id) and write.first_sector < sector < write.end_sector:
                self.predecessors[other_id][write_id] = read

    def list_by_range(self, write_ids: set[int]) -> dict[int, list[int]]:
        """Each list is sorted by deadline."""
        lists = collections.defaultdict(list)
        for write_id in sorted(write_ids, key=self.deadlines.__getitem__):
            write = self.writes[write_id]
            for index in self.get_ranges(write.first_sector, write.end_sector):
                lists[index].append(write_id)
        return lists

    def count_deadlines_before(self, write_ids: list[int], time: float) -> int:
        return bisect.bisect_left(write_ids, time, key=self.deadlines.__getitem__)

    def attribute_zeros(self) -> None:
        """Zeros do not name their trim. If only one trim can explain them, the read saw it."""
        applied = self.list_by_range(self.applied_ids)
        latest_start_times: dict[int, list[float]] = {
            index: list(itertools.accumulate((self.writes[i].start_time for i in write_ids), max))
            for index, write_ids in applied.items()}
        trims = self.list_by_range({write_id for write_id, write in self.writes.items()
                                    if write.kind == "trim"})
        observations = []
        for index, read in self.zero_reads:
            count = self.count_deadlines_before(applied[index], read.start_time)
            first = self.count_deadlines_before(trims[index], latest_start_times[index][count - 1])
            candidates = [trim_id for trim_id in trims[index][first:]
                          if self.writes[trim_id].start_time < read.end_time]
            if not candidates:
                raise Violation(f"sector {self.boundaries[index]} is zeros after a write", read,
                                self.writes[applied[index][count - 1]])
            if len(candidates) == 1:
                observations.append((index, candidates[0], read))
        for observation in observations:
            self.add_observation(*observation)

    def order_overwritten_writes(self) -> None:
        applied = self.list_by_range(self.applied_ids)
        for (index, write_id), read in self.last_reads.items():
            write = self.writes[write_id]
            first = self.count_deadlines_before(applied[index], write.start_time)
            end = self.count_deadlines_before(applied[index], read.start_time)
            for other_id in applied[index][first:end]:
                if self.writes[other_id].start_time > self.deadlines[write_id]:
                    raise Violation(f"a read of sector {self.boundaries[index]} returned the first "
                                    "write after the second had replaced it", read, write,
                                    self.writes[other_id])
                if other_id != write_id:
                    self.predecessors[write_id].setdefault(other_id, read)

    def propagate_deadlines(self) -> bool:
        """Returns whether any deadline moved."""
        try:
            order = list(graphlib.TopologicalSorter(self.predecessors).static_order())
        except graphlib.CycleError as error:
            cycle = itertools.pairwise(error.args[1])
            raise Violation("reads show each write before the next, in a cycle", *(
                request for earlier, later in cycle
                for request in (self.writes[earlier], self.predecessors[later][earlier]))) from None
        has_moved = False
        for later in reversed(order):
            for earlier, read in self.predecessors[later].items():
                if self.deadlines[later] < self.writes[earlier].start_time:
                    raise Violation("a read orders the first write before an older one", read,
                                    self.writes[earlier], self.writes[later])
                has_moved |= self.deadlines[later] < self.deadlines[earlier]
                self.deadlines[earlier] = min(self.deadlines[earlier], self.deadlines[later])
        return has_moved


def get_deadline(write: Request, restrictions: list[Restriction]) -> float:
    """A write that failed with an error may still be applied, unless a restriction forbids it."""
    deadline = min([math.inf if write.result else write.end_time,
                    *(restriction.effective_time for restriction in restrictions
                      if restriction.forbids_request(write))])
    if write.result == 0 and deadline < write.start_time:
        raise Violation("a forbidden write was acknowledged", write)
    return deadline
