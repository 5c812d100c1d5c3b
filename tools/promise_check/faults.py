"""The fault campaign's kinds of fault, and further ones."""

import contextlib
import mmap
import os
import random
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from fault_campaign import faults
from fault_campaign.faults import ALL_CONTROLLERS, ALL_POOL_NODES, FaultKind, define_partition
from fault_campaign.target import Target
from promise_check.administration import ADMINISTRATION_KINDS
from promise_check.history import SECTOR_SIZE, SECTORS_PER_BLOCK

# Lets a paused process's disk writes finish.
QUIESCE_SECONDS = 0.05
# Longer than any delay after which the planner stops waiting for a node.
LATE_START_SECONDS = 4
# docs/stored-formats.md: where the first slot's block starts, and the size of a slot.
FIRST_BLOCK_OFFSET = 8192 + 32
SLOT_SIZE = 4128
# A sector of random data has about 221.
MIN_DISTINCT_BYTE_COUNT = 180
# Statements of nftables. Only the packet's sender gets the reset, so the other end stays open.
RESET_SOME = "numgen random mod 100 < 1 reject with tcp reset"
DROP_SOME = "numgen random mod 100 < 10 drop"


def copy_running_storage(target: Target, names: list[str]) -> None:
    """Without a restart, the old copy has the same epochs as the current one."""
    path, old_path = faults.get_storage_paths(target, names[0])
    old_path.parent.mkdir(exist_ok=True)
    with target.pause_node(names[0]):
        time.sleep(QUIESCE_SECONDS)
        faults.copy_storage(path, old_path)
    time.sleep(1)


@contextlib.contextmanager
def restart_at_once(target: Target, names: list[str]) -> Iterator[None]:
    with faults.crash_nodes(target, names):
        pass
    yield


@contextlib.contextmanager
def pause_repeatedly(target: Target, names: list[str]) -> Iterator[None]:
    """Most pauses cause no eviction, and leave input on many sockets at once."""
    generator = random.Random(names[0])
    for _ in range(12):
        with target.pause_node(generator.choice(names)):
            time.sleep(0.6 * generator.random() ** 2)
        time.sleep(0.1 * generator.random())
    yield


@contextlib.contextmanager
def shut_down_node(target: Target, names: list[str]) -> Iterator[None]:
    """Kills the node if the repair finds its handover unfinished."""
    target.send_signal(names[0], signal.SIGTERM)
    yield
    target.kill_nodes(names[0])
    target.start_node(names[0])


@contextlib.contextmanager
def destroy_last_copy(target: Target, names: list[str]) -> Iterator[None]:
    """P4: what the first node acknowledged while the others were down must be in the pool."""
    with faults.crash_nodes(target, names[1:]):
        time.sleep(2)
        target.destroy_nodes(names[0])
        yield
    target.start_node(names[0])


@contextlib.contextmanager
def roll_back_and_start_first(target: Target, names: list[str]) -> Iterator[None]:
    """The node with the old storage runs for a while before the current copies return."""
    target.kill_nodes(*names)
    with faults.crash_and_roll_back(target, names[:1]):
        yield
    time.sleep(LATE_START_SECONDS)
    for name in names[1:]:
        target.start_node(name)


@contextlib.contextmanager
def destroy_machine(target: Target, names: list[str]) -> Iterator[None]:
    with faults.crash_and_erase(target, names):
        target.erase_storage(names[1])
        yield


def is_host_data(sector: bytes) -> bool:
    return any(sector[:8]) and sector[:8] == sector[-8:]


@contextlib.contextmanager
def damage_blocks(target: Target, names: list[str]) -> Iterator[None]:
    """Inverts a byte in every 7th slot of a running pool node, if it starts with a host's data."""
    with target.pause_node(names[0]):
        time.sleep(QUIESCE_SECONDS)
        for path in Path(target.get_node(names[0]).data_dir).glob("*.pool"):
            with path.open("r+b", buffering=0) as file:
                for offset in range(FIRST_BLOCK_OFFSET, path.stat().st_size, 7 * SLOT_SIZE):
                    sector = os.pread(file.fileno(), SECTOR_SIZE, offset)
                    if is_host_data(sector):
                        os.pwrite(file.fileno(), bytes([sector[100] ^ 0xFF]), offset + 100)
                os.fsync(file.fileno())
    yield


@contextlib.contextmanager
def damage_cache(target: Target, names: list[str]) -> Iterator[None]:
    """Flips a bit in every 7th block of a running controller's cache, if it has a host's data.

    As after a fault of the memory, the file's change time stays: each page is read first, so that
    storing to it causes no page fault.
    """
    with (target.pause_node(names[0]), open(target.get_node(names[0]).cache_path, "r+b") as file,
          mmap.mmap(file.fileno(), 0) as cache):
        time.sleep(QUIESCE_SECONDS)
        for offset in range(0, len(cache), 7 * SECTORS_PER_BLOCK * SECTOR_SIZE):
            sector = cache[offset:offset + SECTOR_SIZE]
            # Slot headers and cells may repeat a word too, but are not random.
            if is_host_data(sector) and len(set(sector)) > MIN_DISTINCT_BYTE_COUNT:
                cache[offset + 100] ^= 1
    yield


FAULT_KINDS = faults.FAULT_KINDS | ADMINISTRATION_KINDS | {
    "agent_crash": FaultKind(("agent",), faults.crash_nodes),
    "agent_pause": FaultKind(("agent",), faults.pause_node),
    "controller_short_pauses": FaultKind(("controller", "controller"), pause_repeatedly),
    "controller_resets": define_partition("controller", statement=RESET_SOME),
    "controller_link_resets": define_partition("controller", "controller", statement=RESET_SOME),
    "controller_packet_loss": define_partition("controller", statement=DROP_SOME),
    "pool_resets": define_partition("pool", statement=RESET_SOME),
    "two_controllers_crash": FaultKind(("controller", "controller"), faults.crash_and_erase,
                                       destroys_data=True),
    "controller_damage": FaultKind(("controller",), damage_cache, destroys_data=True),
    "controller_restart": FaultKind(("controller",), restart_at_once),
    "controller_shutdown": FaultKind(("controller",), shut_down_node),
    "controller_rollback": FaultKind(("controller",), faults.crash_and_roll_back,
                                     destroys_data=True, prepare=copy_running_storage),
    "all_controllers_crash_one_rollback": FaultKind(
        (ALL_CONTROLLERS,), faults.crash_and_roll_back, destroys_data=True,
        prepare=copy_running_storage),
    "all_controllers_crash_rollback_first": FaultKind(
        (ALL_CONTROLLERS,), roll_back_and_start_first, destroys_data=True,
        prepare=copy_running_storage),
    "last_copy_destroyed": FaultKind((ALL_CONTROLLERS,), destroy_last_copy, destroys_data=True),
    "machine_loss": FaultKind(("controller", "pool"), destroy_machine, destroys_data=True),
    "pool_damage": FaultKind(("pool",), damage_blocks, destroys_data=True),
    "pool_restart": FaultKind(("pool",), restart_at_once),
    "pool_shutdown": FaultKind(("pool",), shut_down_node),
    "pool_rollback": FaultKind(("pool",), faults.crash_and_roll_back, destroys_data=True,
                               prepare=copy_running_storage),
    "all_pool_nodes_crash_one_rollback": FaultKind(
        (ALL_POOL_NODES,), faults.crash_and_roll_back, destroys_data=True,
        prepare=copy_running_storage),
    "all_pool_nodes_crash_rollback_first": FaultKind(
        (ALL_POOL_NODES,), roll_back_and_start_first, destroys_data=True,
        prepare=copy_running_storage),
}
