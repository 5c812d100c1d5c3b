"""A host's own agent, with its socket and its log beside the host's client file."""

import contextlib
import subprocess

from harness import find_binary, wait_until


def read_agent_log(config_path):
    return config_path.with_suffix(".log").read_text()


@contextlib.contextmanager
def run_agent(config_path, *arguments, prefix=(), **process_options):
    """Yields a function from an export name to its URI, and at the end kills the agent."""
    socket_path = config_path.with_suffix(".sock")
    with config_path.with_suffix(".log").open("w") as log, subprocess.Popen(
            [*prefix, find_binary(), "run", "agent", "--config", config_path,
             "--socket", socket_path, *arguments], stderr=log, **process_options) as process:
        try:
            wait_until(lambda: "serving NBD" in read_agent_log(config_path), "the agent's socket")
            yield lambda name: f"nbd+unix:///{name}?socket={socket_path}"
        finally:
            process.kill()
