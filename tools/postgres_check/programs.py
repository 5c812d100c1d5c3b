"""Runs the programs that the check depends on."""

import contextlib
import signal
import subprocess
from collections.abc import Iterator
from typing import Any

from harness.cluster import COMMAND_TIMEOUT_SECONDS

MAX_QUOTED_OUTPUT_LENGTH = 2000


class CheckFailure(Exception):
    """A program failed, or found damaged or missing data."""


def run_program(*arguments: object, **options: Any) -> str:
    """Returns the standard output. options are those of subprocess.run."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                            errors="replace", timeout=COMMAND_TIMEOUT_SECONDS, **options)
    if result.returncode != 0:
        raise CheckFailure(f"{' '.join(command)} exited with status {result.returncode}:\n"
                           + (result.stdout + result.stderr)[-MAX_QUOTED_OUTPUT_LENGTH:])
    return str(result.stdout).strip()


@contextlib.contextmanager
def start_program(*arguments: object, stop_signal: int = signal.SIGKILL,
                  **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    """Sends stop_signal at the end, and waits for the exit. options are those of Popen."""
    with subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL,
                          **options) as process:
        try:
            yield process
        finally:
            process.send_signal(stop_signal)
