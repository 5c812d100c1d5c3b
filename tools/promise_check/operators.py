"""Administrators' commands that run concurrently with the faults."""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from fault_campaign.target import Target
from promise_check.administration import repeat_command
from promise_check.history import Restriction
from promise_check.recorder import HostProcess

MAX_HOLD_SECONDS = 2


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], None], generator: random.Random) -> Iterator[None]:
    is_stopping = threading.Event()

    def repeat_action() -> None:
        while not is_stopping.wait(generator.uniform(0, 2 * MAX_HOLD_SECONDS)):
            action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_stopping.set()
        future.result()


def drain_node(target: Target, generator: random.Random) -> None:
    role = generator.choice(["controller", "pool"])
    name = generator.choice(target.get_node_names(role))
    target.run_command(role, "drain", name, "--detach", expected_status=None)
    time.sleep(generator.uniform(0, MAX_HOLD_SECONDS))
    repeat_command(target, role, "resume", name)


def restrict_host(target: Target, host: HostProcess, volume_names: list[str],
                  generator: random.Random) -> Restriction:
    """Half of the time, the host is paused with requests in flight until the command returns."""
    closes_sessions = generator.random() < 0.5
    if closes_sessions:
        restrict, release = ["fence", host.name], ["unfence", host.name]
    else:
        restrict = generator.choice([["grant", host.name, *volume_names, "--read-only"],
                                     ["revoke", host.name, *volume_names]])
        release = ["grant", host.name, *volume_names, "--shared"]
    restriction = Restriction(host.name, closes_sessions, time.monotonic())
    with host.pause_process() if generator.random() < 0.5 else contextlib.nullcontext():
        repeat_command(target, "host", *restrict)
        restriction.effective_time = time.monotonic()
    time.sleep(generator.uniform(0, MAX_HOLD_SECONDS))
    restriction.release_time = time.monotonic()
    repeat_command(target, "host", *release)
    restriction.end_time = time.monotonic()
    return restriction
