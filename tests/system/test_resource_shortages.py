"""A process that runs out of a local resource names it, and its healthy peers stay in service."""

import contextlib
import errno
import os
import resource
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import seccomp

from harness import find_binary, wait_until
from volume_data import assert_contents, create_filled_volume, overwrite_volume

DESCRIPTOR_TEXT = "ut of file descriptors (ulimit -n"
UNPRIVILEGED_USER_ID = 65534
# Writes without a free descriptor, and gets its limit back once a line arrives on stdin.
LIBRARY_SCRIPT = """
import ctypes, resource, sys, threading
from library_host import LIBRARY_PATH, Host
host = Host(ctypes.CDLL(str(LIBRARY_PATH)), sys.argv[1])
limits = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
print(flush=True)
sys.stdin.readline()
threading.Thread(target=lambda: (
    sys.stdin.readline(), resource.setrlimit(resource.RLIMIT_NOFILE, limits))).start()
host.write(0, b"x" * 4096)
assert host.read(0, 4096) == b"x" * 4096
host.close()
"""
# The same host, for the statements that follow. A queue connects at its first request.
LIBRARY_PROLOGUE = """
import ctypes, errno, resource, sys
from library_host import LIBRARY_PATH, Host, expect_error
host = Host(ctypes.CDLL(str(LIBRARY_PATH)), sys.argv[1])
limits = resource.getrlimit(resource.RLIMIT_NOFILE)
def set_descriptor_limit(limit):
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limits[1]))
"""


def start_library_script(cluster, statements, log_path):
    return run_process([sys.executable, "-c", LIBRARY_PROLOGUE + statements, cluster.config_path],
                       log_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
                       env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)})


@contextlib.contextmanager
def exhaust_descriptors(process):
    limits = process.rlimit(resource.RLIMIT_NOFILE)
    process.rlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    yield
    process.rlimit(resource.RLIMIT_NOFILE, limits)


@contextlib.contextmanager
def run_process(arguments, log_path, **options):
    with log_path.open("w") as log, subprocess.Popen(arguments, stderr=log, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_log(cluster, name):
    return Path(cluster.get_node(name).log_path).read_text()


def test_a_node_without_descriptors_is_evicted_instead_of_its_peer(cluster):
    create_filled_volume(cluster, "disk")
    cluster.kill_nodes("controller-2")
    cluster.wait_for_state("controller-2", "down")
    cluster.wait_for_health()
    with exhaust_descriptors(cluster.find_process("pool-1")):
        cluster.start_node("controller-2")
        cluster.wait_for_state("pool-1", "down")
        data = overwrite_volume(cluster, "disk")
        assert DESCRIPTOR_TEXT in read_log(cluster, "pool-1")
        assert "has been evicted" not in read_log(cluster, "controller-2")
    cluster.wait_for_state("pool-1", "up")
    assert_contents(cluster, "disk", data)


def test_a_library_without_descriptors_says_so_and_continues_later(cluster, tmp_path):
    cluster.create_volume("disk", "1M")
    log_path = tmp_path / "stderr"
    with run_process([sys.executable, "-c", LIBRARY_SCRIPT, cluster.config_path], log_path,
                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
                     env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}) as process:
        process.stdout.readline()
        cluster.kill_nodes(*cluster.get_node_names("controller"))
        cluster.start()
        process.stdin.write(b"\n")
        wait_until(lambda: DESCRIPTOR_TEXT in log_path.read_text(), "the library's message")
        process.stdin.write(b"\n")
        assert process.wait(timeout=120) == 0, log_path.read_text()
    # The library retries many times per second.
    assert log_path.read_text().count(DESCRIPTOR_TEXT) < 5


def test_a_library_without_any_connection_fails_its_unsent_requests(cluster, tmp_path):
    cluster.create_volume("disk", "1M")
    with start_library_script(cluster, """
set_descriptor_limit(3)
data = b"x" * 4096
host.submit_write(0, data, 1)
host.submit_flush(2)
with expect_error(errno.EMFILE, "out of file descriptors"):
    host.read(0, 4096)
assert host.drain_completions() == [(1, -errno.EMFILE), (2, -errno.EMFILE)]
set_descriptor_limit(limits[0])
host.write(4096, data)
assert host.read(0, 8192) == bytes(4096) + data
""", tmp_path / "stderr") as process:
        assert process.wait(timeout=60) == 0, (tmp_path / "stderr").read_text()


def test_a_library_without_descriptors_sends_everything_on_its_one_connection(cluster, tmp_path):
    """Large requests usually have connections of their own."""
    cluster.create_volume("disk", "16M")
    with start_library_script(cluster, """
host.read(0, 4096)
set_descriptor_limit(3)
data = b"x" * 2**20
for index in range(16):
    host.write(index * len(data), data)
host.flush()
assert host.read(0, 16 * len(data)) == 16 * data
""", tmp_path / "stderr") as process:
        assert process.wait(timeout=60) == 0, (tmp_path / "stderr").read_text()


def test_a_library_without_descriptors_does_not_fail_a_write_that_it_has_sent(cluster, tmp_path):
    cluster.create_volume("disk", "1M")
    with start_library_script(cluster, """
data = b"x" * 4096
host.read(0, 4096)
set_descriptor_limit(3)
print(flush=True)
sys.stdin.readline()
host.submit_write(0, data, 1)
assert host.poll_completions(timeout_ms=100) == []
print(flush=True)
with expect_error(errno.EMFILE, "out of file descriptors"):
    host.read(4096, 4096)
assert host.poll_completions(timeout_ms=1000) == []
print(flush=True)
sys.stdin.readline()
set_descriptor_limit(limits[0])
assert host.drain_completions() == [(1, 0)]
assert host.read(0, 4096) == data
""", tmp_path / "stderr") as process:
        names = cluster.get_node_names("controller")
        process.stdout.readline()
        for name in names:
            cluster.find_process(name).suspend()
        process.stdin.write(b"\n")
        process.stdout.readline()
        cluster.kill_nodes(*names)
        assert process.stdout.readline(), (tmp_path / "stderr").read_text()
        cluster.start()
        process.stdin.write(b"\n")
        assert process.wait(timeout=120) == 0, (tmp_path / "stderr").read_text()


def test_a_command_without_ephemeral_ports_says_so(cluster, tmp_path):
    script = ("ip link set lo up && echo 1024-65535 > /proc/sys/net/ipv4/ip_local_reserved_ports "
              '&& exec "$0" status')
    log_path = tmp_path / "stderr"
    with run_process(["unshare", "--map-root-user", "--net", "sh", "-c", script, find_binary()],
                     log_path, env=cluster.get_environment()):
        assert "out of ephemeral ports" in wait_until(log_path.read_text, "a message")


@pytest.mark.parametrize("limit, expected_text", [
    ("--nofile=6", DESCRIPTOR_TEXT), ("--nproc=1", "out of threads (ulimit -u"),
    ("--data=100000000", "memory")])
def test_an_agent_that_cannot_start_names_the_resource(cluster, limit, expected_text):
    """The limit on threads does not apply to root."""
    user_id = os.geteuid() or UNPRIVILEGED_USER_ID
    with tempfile.TemporaryDirectory() as directory:
        config_path = shutil.copy(cluster.create_host("host"), directory)
        for path in (directory, config_path):
            os.chown(path, user_id, -1)
        result = subprocess.run(
            ["prlimit", limit, shutil.copy(find_binary(), directory), "run", "agent", "--config",
             config_path, "--socket", f"{directory}/nbd", "--threads", "8"],
            user=user_id, cwd=directory, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and expected_text in result.stderr, result.stderr


def test_an_agent_without_an_io_uring_instance_names_locked_memory(cluster, tmp_path):
    def refuse_instances():
        """Only some kernels count a ring as locked memory."""
        rules = seccomp.SyscallFilter(seccomp.ALLOW)
        rules.add_rule(seccomp.ERRNO(errno.ENOMEM), "io_uring_setup")
        rules.load()

    result = subprocess.run(
        [find_binary(), "run", "agent", "--config", cluster.create_host("host"), "--socket",
         tmp_path / "nbd"], preexec_fn=refuse_instances, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "locked memory" in result.stderr, result.stderr
