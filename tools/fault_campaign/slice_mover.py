"""Constant moves, splits and merges of slices while faults are injected."""

import collections
import contextlib
import json
import random
import subprocess
import threading
from pathlib import Path

from fault_campaign.load import LoadOptions
from harness import Cluster

# The balancer splits each new hot spot after 3 s, and merges its pieces 15 s after it has cooled.
# Writes of several blocks span the pieces.
HOT_SPOT_WORKLOAD = """
data_size = "64M"
volumes = 10
min_request_size = 512
max_request_size = "32K"
unaligned_fraction = 0.2
hot_spot_fraction = 0.8
hot_spot_jump_interval = "6s"
"""
HOT_SPOT_RATE = 2000
COMMAND_TIMEOUT_SECONDS = 10
MOVES_PER_LISTING = 8


def create_hot_spot_load(directory: Path) -> LoadOptions:
    path = directory / "hot-spot.toml"
    path.write_text(HOT_SPOT_WORKLOAD)
    return LoadOptions(str(path), "library", HOT_SPOT_RATE)


class SliceMover(threading.Thread):
    """Moves random slices to random controllers. Commands may fail, because of the faults."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        super().__init__()
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.controller_names = cluster.get_node_names("controller")
        self.is_stopping = threading.Event()
        self.first_keys: set[str] = set()
        # Splits and merges are counted as slice boundaries that appear and disappear.
        self.counts = collections.Counter(moves=0, splits=0, merges=0)

    def stop(self) -> None:
        self.is_stopping.set()
        self.join()

    def run(self) -> None:
        while not self.is_stopping.wait(0.01):
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.move_slices()

    def run_slice_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return self.cluster.run_command("slice", *arguments, "--json", expected_status=None,
                                        timeout_seconds=COMMAND_TIMEOUT_SECONDS)

    def move_slices(self) -> None:
        listing = self.run_slice_command("list")
        if listing.returncode != 0:
            return
        slices = json.loads(listing.stdout)
        first_keys = {entry["first_key"] for entry in slices}
        if self.first_keys:
            self.counts.update(splits=len(first_keys - self.first_keys),
                               merges=len(self.first_keys - first_keys))
        self.first_keys = first_keys
        # The keys of one extent differ in their last byte only.
        pieces = [entry for entry in slices if not entry["first_key"].endswith("00")]
        for _ in range(MOVES_PER_LISTING):
            entry = self.generator.choice(self.generator.choice([slices, pieces or slices]))
            home, mirror = self.generator.sample(self.controller_names, 2)
            result = self.run_slice_command("move", entry["first_key"], home, "--mirror", mirror)
            self.counts["moves"] += result.returncode == 0
