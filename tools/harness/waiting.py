"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")

# Only bounds a hang: no check depends on how long an operation takes.
DEFAULT_TIMEOUT_SECONDS = 120.0
POLL_INTERVAL_SECONDS = 0.05


def wait_until(get_value: Callable[[], Value | None], description: str,
               timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Value:
    """Returns the first true result of get_value, or raises TimeoutError naming description."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s waiting for {description}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return value
