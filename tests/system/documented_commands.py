"""Runs the code blocks of the manual."""

import os
import re
from pathlib import Path

from harness import find_binary

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def find_code_block(page_name, text):
    """Returns the only code block of the page that contains `text`."""
    blocks = re.findall(r"```\w+\n(.*?)```", (DOCS_DIRECTORY / page_name).read_text(), re.DOTALL)
    [block] = [block for block in blocks if text in block]
    return block


def add_binary_to_path(environment):
    """Returns a copy of `environment` in which `symblock` is the program under test."""
    return {**environment, "PATH": f"{find_binary().parent}:{os.environ['PATH']}"}
