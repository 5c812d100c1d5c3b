"""A volume that fills the pool, and whose contents follow from a seed."""

import contextlib
import random
from collections.abc import Iterator
from typing import Any

from harness import Cluster
from harness.disk import Disk

CHUNK_SIZE = 1 << 20
VOLUME_NAME = "filler"


class WrongDataError(Exception):
    """A read has not returned the last acknowledged write."""


class Filler:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.seed = seed
        self.generator = random.Random(seed)
        self.write_counts: list[int] = []  # Of each chunk.
        cluster.create_volume(VOLUME_NAME, cluster.get_status()["storable_bytes"] // CHUNK_SIZE
                              * CHUNK_SIZE)

    def fill_pool(self, percent: int) -> Any:
        """Appends chunks until the pool holds that share of usable_bytes. Returns the status."""
        while True:
            status = self.cluster.get_status()
            missing_bytes = status["usable_bytes"] * percent // 100 - status["used_bytes"]
            first_index = len(self.write_counts)
            if first_index != 0 and missing_bytes <= 0:
                return status
            # Both figures lag behind the writes.
            self.write_counts += [0] * max(missing_bytes // CHUNK_SIZE // 2, 1)
            self.write_chunks(list(range(first_index, len(self.write_counts))))

    @contextlib.contextmanager
    def open_disk(self) -> Iterator[Disk]:
        disk = Disk(self.cluster.get_volume_uri(VOLUME_NAME))
        yield disk
        disk.handle.shutdown()

    def generate_chunk(self, index: int) -> bytes:
        generator = random.Random(f"{self.seed} {index} {self.write_counts[index]}")
        return generator.randbytes(CHUNK_SIZE)

    def write_chunks(self, indexes: list[int]) -> None:
        with self.open_disk() as disk:
            for index in indexes:
                self.write_counts[index] += 1
                disk.write(self.generate_chunk(index), index * CHUNK_SIZE)
            disk.wait_for_request(disk.handle.aio_flush())

    def overwrite_chunks(self, chunk_count: int) -> None:
        """Overwrites random chunks, and flushes them."""
        self.write_chunks(self.generator.choices(range(len(self.write_counts)), k=chunk_count))

    def verify_contents(self) -> None:
        with self.open_disk() as disk:
            for index in range(len(self.write_counts)):
                if disk.read(CHUNK_SIZE, index * CHUNK_SIZE) != self.generate_chunk(index):
                    raise WrongDataError(f"the {CHUNK_SIZE} bytes at offset {index * CHUNK_SIZE} "
                                         f"of volume {VOLUME_NAME} are wrong")
