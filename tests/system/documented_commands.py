"""Runs the code blocks of the manual."""

import os
import re
import subprocess
from pathlib import Path

from harness import find_binary
from volume_data import TOOL_TIMEOUT_SECONDS

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def find_code_block(page_name, text):
    """Returns the only code block of the page that contains `text`."""
    blocks = re.findall(r"```\w+\n(.*?)```", (DOCS_DIRECTORY / page_name).read_text(), re.DOTALL)
    [block] = [block for block in blocks if text in block]
    return block


def add_binary_to_path(environment):
    """Returns a copy of `environment` in which `symblock` is the program under test."""
    return {**environment, "PATH": f"{find_binary().parent}:{os.environ['PATH']}"}


def run_recipe(script, expected_status=0, **options):
    """Like a terminal, it continues after a failure. The status is 1 if any line has failed."""
    result = subprocess.run(
        ["bash", "-o", "pipefail", "-c",
         "status=0\n" + re.sub(r"(?<![&|\\])\n", "\n[ $? = 0 ] || status=1\n", script + "\n") +
         "exit $status"],
        capture_output=True, text=True, timeout=TOOL_TIMEOUT_SECONDS, **options)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout
