"""The reader of a process's stderr stalls."""

import contextlib
import fcntl
import os
import subprocess

from harness import find_binary, wait_until
from harness.etcd import wait_for_etcd_member
from volume_data import MIB


def get_size(cluster, name):
    return subprocess.run(["nbdinfo", "--size", cluster.get_volume_uri(name)],
                          capture_output=True, timeout=60).stdout


def create_full_pipe():
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    return reader, writer


@contextlib.contextmanager
def restart_with_stderr(cluster, name, reader, writer):
    """Takes both descriptors, and yields the file of `reader`."""
    cluster.kill_nodes(name)
    with open(reader) as log, subprocess.Popen(
            [find_binary(), "run", cluster.get_node(name).role, "--cluster-file",
             cluster.directory / "cluster.toml", name], stderr=writer) as process:
        os.close(writer)
        try:
            yield log
        finally:
            process.kill()


def test_an_agent_serves_while_its_stderr_is_full_and_keeps_the_lines(cluster):
    cluster.create_volume("disk", MIB)
    with restart_with_stderr(cluster, "agent", *create_full_pipe()) as log:
        wait_until(lambda: get_size(cluster, "disk"), "the agent to serve")
        assert not get_size(cluster, "unknown")
        assert int(get_size(cluster, "disk")) == MIB
        assert any("unknown" in line for line in log)


def test_an_agent_serves_while_its_terminal_is_not_read(cluster):
    cluster.create_volume("disk", MIB)
    with restart_with_stderr(cluster, "agent", *os.openpty()):
        wait_until(lambda: get_size(cluster, "disk"), "the agent to serve")
        for index in range(200):
            assert not get_size(cluster, f"{index:0128}")
        assert int(get_size(cluster, "disk")) == MIB


def test_an_etcd_member_serves_while_its_stderr_is_full_and_keeps_the_lines(start_cluster):
    cluster = start_cluster(etcd_members=3)
    with restart_with_stderr(cluster, "etcd-1", *create_full_pipe()) as log:
        wait_for_etcd_member(cluster.directory, "etcd-1")
        cluster.kill_nodes("etcd-2")
        cluster.start_node("etcd-2")
        wait_for_etcd_member(cluster.directory, "etcd-2")
        assert any('"level":"warn"' in line for line in log)
