"""Volumes, requests, and sector contents that name the write that produced them."""

import array
import dataclasses
import functools
import itertools
import random
import time
from collections.abc import Iterator

from promise_check.history import (CORRUPT, SECTOR_SIZE, SECTORS_PER_BLOCK, ZEROS, Kind, Request,
                                   Run)

SECTORS_PER_MIB = 2048
MAX_REQUEST_SECTORS = 32 * SECTORS_PER_MIB
WORDS_PER_SECTOR = SECTOR_SIZE // 8
KINDS: tuple[Kind, ...] = ("read", "write", "trim", "flush")
# Flushes are rare, so that most faults find dirty data.
KIND_WEIGHTS = (55, 42, 3, 0.1)
FUA_PROBABILITY = 0.05
# Long enough for the balancer to split a hot slice, and to merge one that has cooled.
PHASE_SECONDS = 30


@dataclasses.dataclass
class Volume:
    """Every request starts and ends at one of boundaries, which keeps the checker's state small."""

    name: str
    policy: str
    boundaries: list[int]
    max_ranges_per_request: int
    # Its share of the requests in even and in odd phases.
    weights: tuple[float, float]

    def get_size(self) -> int:
        return self.boundaries[-1] * SECTOR_SIZE


def draw_boundaries(generator: random.Random, first_sector: int, end_sector: int,
                    count: int) -> list[int]:
    steps = generator.choices((1, SECTORS_PER_BLOCK), k=count)
    return sorted({first_sector, end_sector,
                   *(generator.randrange(first_sector, end_sector, step) for step in steps)})


def create_mixed_volumes(generator: random.Random) -> list[Volume]:
    draw = functools.partial(draw_boundaries, generator)
    # Six blocks on each side of an extent boundary, so that many writes span two slices.
    hot_range = (SECTORS_PER_MIB - 48, SECTORS_PER_MIB + 48)
    return [
        Volume("hot", "write-back", draw(*hot_range, 30), 12, (46, 2)),
        Volume("hot-through", "write-through", draw(*hot_range, 30), 12, (2, 46)),
        # Cold enough that a lost write is read before it is overwritten.
        Volume("wide", "write-back", draw(0, 64 * SECTORS_PER_MIB, 4000), 3, (42, 42)),
        Volume("wide-through", "write-through", draw(0, 8 * SECTORS_PER_MIB, 800), 3, (9, 9)),
        Volume("battery", "battery-backed", draw(0, 8 * SECTORS_PER_MIB, 800), 3, (9, 9)),
        Volume("large", "write-back", draw(0, 40 * SECTORS_PER_MIB, 120), 120, (0.2, 1)),
    ]


def create_spanning_volumes(generator: random.Random) -> list[Volume]:
    """Boundaries are next to those of extents, so that most requests span slices, and overlap."""
    def draw_near_extents(extent_count: int) -> list[int]:
        return [sector for index in range(1, extent_count) for sector in draw_boundaries(
            generator, index * SECTORS_PER_MIB - 12, index * SECTORS_PER_MIB + 12, 2)]

    return [
        Volume("pair", "write-back", draw_near_extents(2), 3, (30, 10)),
        Volume("pair-through", "write-through", draw_near_extents(2), 3, (5, 20)),
        Volume("chain", "write-back", draw_near_extents(6), 10, (6, 6)),
        Volume("chain-through", "write-through", draw_near_extents(5), 10, (2, 2)),
        Volume("chain-battery", "battery-backed", draw_near_extents(5), 10, (4, 4)),
        Volume("cold", "write-back", draw_near_extents(64), 4, (10, 10)),
    ]


def create_streaming_volumes(generator: random.Random) -> list[Volume]:
    """Requests of about 200 KiB to 320 MiB of data fill the caches and exhaust the credits."""
    return [Volume(f"stream-{index}", "write-back" if index else "write-through",
                   draw_boundaries(generator, 0, 64 * SECTORS_PER_MIB, 1500), 16, (1, 1))
            for index in range(5)]


def create_idle_volumes(generator: random.Random) -> list[Volume]:
    """They are written once, long before any loss, and then only read."""
    return [Volume(f"idle-{policy}", policy, draw_boundaries(generator, 0, 4 * SECTORS_PER_MIB, 30),
                   1, (0, 0)) for policy in ("write-back", "battery-backed")]


WORKLOADS = {"mixed": create_mixed_volumes, "spanning": create_spanning_volumes,
             "streaming": create_streaming_volumes}


def generate_requests(volumes: list[Volume], generator: random.Random,
                      first_request_id: int) -> Iterator[Request]:
    for request_id in itertools.count(first_request_id):
        phase = int(time.monotonic() / PHASE_SECONDS) % 2
        [volume] = generator.choices(volumes, [volume.weights[phase] for volume in volumes])
        [kind] = generator.choices(KINDS, KIND_WEIGHTS)
        if kind == "flush":
            yield Request(request_id, kind, volume.name, 0, 0)
            continue
        range_count = round(volume.max_ranges_per_request ** generator.random())
        first_index = generator.randrange(max(1, len(volume.boundaries) - range_count))
        first, *ends = volume.boundaries[first_index:first_index + range_count + 1]
        end = max(sector for sector in ends if sector - first <= MAX_REQUEST_SECTORS)
        yield Request(request_id, kind, volume.name, first, end,
                      is_fua=kind != "read" and generator.random() < FUA_PROBABILITY)


def generate_scan(volumes: list[Volume], kind: Kind,
                  request_ids: Iterator[int]) -> Iterator[Request]:
    for volume in volumes:
        sectors = [*volume.boundaries[:-1:min(32, len(volume.boundaries) // 20 + 1)],
                   volume.boundaries[-1]]
        for first, end in [(0, 0)] if kind == "flush" else itertools.pairwise(sectors):
            yield Request(next(request_ids), kind, volume.name, first, end)


@functools.cache
def get_background() -> bytes:
    """Makes each sector's contents depend on its position."""
    return random.Random(0).randbytes(64 * SECTORS_PER_MIB * SECTOR_SIZE)


def encode_sectors(first_sector: int, end_sector: int, write_id: int) -> bytearray:
    """The first and the last word of each sector are write_id."""
    if write_id == ZEROS:
        return bytearray((end_sector - first_sector) * SECTOR_SIZE)
    background = memoryview(get_background())
    data = bytearray(background[first_sector * SECTOR_SIZE:end_sector * SECTOR_SIZE])
    write_ids = memoryview(array.array("q", [write_id]) * (end_sector - first_sector))
    with memoryview(data).cast("q") as words:
        words[::WORDS_PER_SECTOR] = words[WORDS_PER_SECTOR - 1::WORDS_PER_SECTOR] = write_ids
    return data


def decode_sectors(first_sector: int, data: bytearray) -> tuple[Run, ...]:
    runs = []
    start = first_sector
    for write_id, group in itertools.groupby(memoryview(data).cast("q")[::WORDS_PER_SECTOR]):
        end = start + len(list(group))
        is_intact = data.startswith(encode_sectors(start, end, write_id),
                                    (start - first_sector) * SECTOR_SIZE)
        runs.append((start, end, write_id if is_intact else CORRUPT))
        start = end
    return tuple(runs)
