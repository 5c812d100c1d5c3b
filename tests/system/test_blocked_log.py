"""The reader of a process's stderr stalls."""

import fcntl
import os
import subprocess

from harness import find_binary, wait_until
from volume_data import MIB


def test_an_agent_serves_while_its_stderr_is_full_and_keeps_the_lines(cluster):
    def get_size(name):
        return subprocess.run(["nbdinfo", "--size", cluster.get_volume_uri(name)],
                              capture_output=True, timeout=60).stdout

    cluster.create_volume("disk", MIB)
    cluster.kill_nodes("agent")
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    with open(reader) as log, subprocess.Popen(
            [find_binary(), "run", "agent", "--cluster-file", cluster.directory / "cluster.toml",
             "agent"], stderr=writer) as agent:
        os.close(writer)
        try:
            wait_until(lambda: get_size("disk"), "the agent to serve")
            assert not get_size("unknown")
            assert int(get_size("disk")) == MIB
            assert any("unknown" in line for line in log)
        finally:
            agent.kill()
