"""Kinds of fault that an administrator's commands take part in."""

import contextlib
import errno
import functools
import os
import random
import signal
import time
from collections.abc import Iterator
from concurrent import futures

import nbd

from fault_campaign.faults import (ALL_CONTROLLERS, ALL_ETCD_MEMBERS, ALL_POOL_NODES, ETCD_LEADER,
                                   FaultKind, crash_nodes)
from fault_campaign.target import Target
from harness import wait_until

FILLER_NAME = "filler"
FILLER_WRITE_SIZE = 4 << 20
# Longer than a failure's detection, so that a removal finds the node down.
REMOVAL_SECONDS = 2
RESUMED_SECONDS = 0.5
STOP_SECONDS = 3


def repeat_command(target: Target, *arguments: object) -> None:
    """A command may time out during a fault."""
    wait_until(lambda: target.run_command(*arguments, expected_status=None).returncode == 0,
               f"the success of {arguments}")


def try_removal(target: Target, names: list[str]) -> None:
    """Without --accept-data-loss, a removal that would lose data must be refused."""
    deadline = time.monotonic() + REMOVAL_SECONDS
    while names and time.monotonic() < deadline:
        names = [name for name in names if target.run_command(
            target.get_node(name).role, "remove", name, expected_status=None).returncode != 0]


@contextlib.contextmanager
def crash_and_remove(target: Target, names: list[str], spared_count: int = 0) -> Iterator[None]:
    """A removed node joins as a new one, with the storage that it had."""
    with crash_nodes(target, names[spared_count:]):
        try_removal(target, names[spared_count:])
        yield


@contextlib.contextmanager
def pause_and_remove(target: Target, names: list[str]) -> Iterator[None]:
    """The removed process resumes with the requests that it had received."""
    with target.pause_node(names[0]):
        try_removal(target, names)
        yield
    time.sleep(RESUMED_SECONDS)
    with crash_nodes(target, names):
        pass


@contextlib.contextmanager
def drain_and_remove(target: Target, names: list[str]) -> Iterator[None]:
    """The removal does not wait for the end of the drain."""
    target.run_command(target.get_node(names[0]).role, "drain", names[0], "--detach",
                       expected_status=None)
    try_removal(target, names)
    yield
    with crash_nodes(target, names):
        pass


@contextlib.contextmanager
def stop_and_resume(target: Target, names: list[str]) -> Iterator[None]:
    """The stop may be unfinished when it is canceled. Run.run_round completes the repair."""
    with target.start_command("cluster", "stop") as process:
        try:
            yield
        finally:
            process.kill()
    target.run_command("cluster", "resume", expected_status=None)


@contextlib.contextmanager
def destroy_caches(target: Target) -> Iterator[None]:
    """Also crashes the pool nodes, like a power failure."""
    controller_names = target.get_node_names("controller")
    target.destroy_nodes(*controller_names)
    with crash_nodes(target, target.get_node_names("pool") + controller_names):
        yield


@contextlib.contextmanager
def stop_and_destroy_caches(target: Target, names: list[str]) -> Iterator[None]:
    """The nodes of names crash during the stop, and return only if it waits for them."""
    with futures.ThreadPoolExecutor(1) as executor:
        stop = executor.submit(repeat_command, target, "cluster", "stop")
        for name in random.sample(names, len(names)):
            time.sleep(0.1 * random.random() ** 2)
            target.kill_nodes(name)
        has_stopped = bool(futures.wait([stop], STOP_SECONDS).done)
        for name in names:
            if not has_stopped or target.get_node(name).role == "etcd":
                target.start_node(name)
        stop.result()
    with destroy_caches(target):
        yield


@contextlib.contextmanager
def terminate_and_destroy_caches(target: Target, names: list[str]) -> Iterator[None]:
    for name in names:
        target.send_signal(name, signal.SIGTERM)
    wait_until(lambda: not any(map(target.find_process, names)), f"the exit of {names}")
    with destroy_caches(target):
        yield


@contextlib.contextmanager
def destroy_and_reseed_etcd(target: Target, names: list[str]) -> Iterator[None]:
    target.destroy_nodes(*names)
    yield
    for name in names:
        target.start_node(name, "--bootstrap")
    repeat_command(target, "etcd", "reseed", "--dir", target.directory)


def fill_pool(target: Target, names: list[str]) -> None:
    """Writes until 8 writes in a row get ENOSPC. Run.run_round deletes the volume."""
    target.create_volume(FILLER_NAME, "1T")
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.connect_uri(target.get_volume_uri(FILLER_NAME))
    payload = os.urandom(FILLER_WRITE_SIZE)
    offset = refusal_count = 0
    while refusal_count < 8:
        try:
            handle.pwrite(payload, offset)
            refusal_count = 0
        except nbd.Error as error:
            if error.errnum != errno.ENOSPC:
                raise
            refusal_count += 1
        offset += FILLER_WRITE_SIZE


ADMINISTRATION_KINDS = {
    "controller_removal": FaultKind(("controller",), crash_and_remove, destroys_data=True),
    "controller_drain_and_removal": FaultKind(("controller",), drain_and_remove,
                                              destroys_data=True),
    "controller_pause_and_removal": FaultKind(("controller",), pause_and_remove,
                                              destroys_data=True),
    "all_but_one_controller_removal": FaultKind(
        (ALL_CONTROLLERS,), functools.partial(crash_and_remove, spared_count=1),
        destroys_data=True),
    "pool_removal": FaultKind(("pool",), crash_and_remove, destroys_data=True),
    "pool_drain_and_removal": FaultKind(("pool",), drain_and_remove, destroys_data=True),
    "pool_pause_and_removal": FaultKind(("pool",), pause_and_remove, destroys_data=True),
    "all_pool_nodes_removal": FaultKind((ALL_POOL_NODES,), crash_and_remove, destroys_data=True),
    "cluster_stop": FaultKind((), stop_and_destroy_caches, destroys_data=True, is_exclusive=True),
    "cluster_stop_with_crashes": FaultKind(("controller", "pool", ETCD_LEADER),
                                           stop_and_destroy_caches, destroys_data=True,
                                           is_exclusive=True),
    "cluster_stop_canceled": FaultKind((), stop_and_resume),
    "all_storage_nodes_shutdown": FaultKind((ALL_CONTROLLERS, ALL_POOL_NODES),
                                            terminate_and_destroy_caches, destroys_data=True,
                                            is_exclusive=True),
    "etcd_reseed": FaultKind((ALL_ETCD_MEMBERS,), destroy_and_reseed_etcd, destroys_data=True,
                             is_exclusive=True),
    "pool_full": FaultKind((), lambda target, names: contextlib.nullcontext(), prepare=fill_pool),
}
