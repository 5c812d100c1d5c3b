"""`volume delete` refuses unless the cluster knows that no host is affected."""

import contextlib
import ctypes
import errno
import multiprocessing
import os
import signal
import subprocess
import sys
import time

import nbd
import pytest

from harness import find_binary, wait_until
from library_host import LIBRARY_PATH, Host, call_function, expect_error, open_handle
from volume_data import BLOCK_SIZE, MIB, open_disk

REPORT_TIMEOUT_SECONDS = 3


def test_no_host_attaches_between_the_check_and_the_deletion(cluster, library):
    names = ["disk", *(f"{index:0120}" for index in range(100))]
    cluster.run_command("volume", "create", *names, "--size", MIB)
    config_path = cluster.create_host("web", *names)
    # The warnings about the grants follow the check, and block once they have filled the pipe.
    with subprocess.Popen([find_binary(), "volume", "delete", *names], stderr=subprocess.PIPE,
                          env=cluster.get_environment(), bufsize=0, pipesize=BLOCK_SIZE) as command:
        assert b"deleting volume 'disk'" in command.stderr.readline()
        with pytest.raises(nbd.Error):
            open_disk(cluster, "disk")
        with expect_error(errno.EBUSY, "is being deleted"):
            Host(library, config_path)
        assert "disk" in cluster.get_volume_names()
        command.communicate()
    assert (command.returncode, cluster.get_volume_names()) == (0, [])


def test_deletion_finds_data_beyond_the_size_that_it_first_saw(cluster):
    cluster.create_volume("disk", MIB)
    attachment = nbd.NBD()
    attachment.connect_uri(cluster.get_volume_uri("disk"))
    with cluster.start_command("volume", "delete", "disk") as command:
        time.sleep(0.3)  # It has read the size, and waits for the attachment to end.
        command.send_signal(signal.SIGSTOP)
        try:
            cluster.run_command("volume", "resize", "disk", "--size", 2 * MIB)
            open_disk(cluster, "disk").write(b"1" * BLOCK_SIZE, MIB)
            attachment.shutdown()
        finally:
            command.send_signal(signal.SIGCONT)
    assert (command.returncode, cluster.get_volume_names()) == (1, ["disk"])


def test_deletion_refuses_a_host_with_thousands_of_handles(cluster, library):
    names = [f"v{index}" for index in range(2200)]
    cluster.run_command("volume", "create", "disk", *names, "--size", MIB)
    with contextlib.ExitStack() as stack:
        host = Host(library, cluster.create_host("backup", "disk", *names))
        stack.callback(host.close)
        for name in names:
            stack.callback(library.symblock_close_volume,
                           open_handle(library.symblock_open_volume, host.cluster, name.encode()))
        wait_until(lambda: cluster.run_query("host", "show", "backup")["attached_volumes"]
                   == ["disk", *names], "the report of every handle")
        result = cluster.run_command("volume", "delete", names[-1], expected_status=1)
        assert "attached by backup" in result.stderr


def hold_volume_open(config_path):
    Host(ctypes.CDLL(str(LIBRARY_PATH)), config_path)
    signal.pause()


QUEUE_PROGRAM = """
import ctypes, os, sys
from library_host import LIBRARY_PATH, open_handle
library = ctypes.CDLL(str(LIBRARY_PATH))
cluster = open_handle(library.symblock_open_cluster, os.fsencode(sys.argv[1]))
if sys.argv[2] == "True":
    open_handle(library.symblock_open_queue, cluster, 1)
if sys.argv[3:]:
    open_handle(library.symblock_open_volume, cluster, sys.argv[3].encode())
print(os.readlink("/proc/self"), flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def run_queue_process(config_path, *volume_names, prefix=(), has_queue=True):
    """Yields the ID of a process that has opened the volume in volume_names, if there is one."""
    with subprocess.Popen([*prefix, sys.executable, "-c", QUEUE_PROGRAM, config_path,
                           str(has_queue), *volume_names],
                          env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            yield int(process.stdout.readline())
        finally:
            process.kill()


def test_deletion_ignores_a_running_process_without_a_volume(cluster):
    cluster.create_volume("disk", MIB)
    with run_queue_process(cluster.create_host("web", "disk")):
        cluster.run_command("volume", "delete", "disk")


def test_deletion_refuses_a_paused_process_whose_id_another_has_too(cluster):
    prefix = ["unshare", "--user", "--map-root-user", "--pid", "--kill-child"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("this machine does not allow a PID namespace")
    cluster.run_command("volume", "create", "disk", "other", "--size", MIB)
    config_path = cluster.create_host("web", "disk", "other")
    with (run_queue_process(config_path, "disk", prefix=prefix) as process_id,
          run_queue_process(config_path, "other", prefix=prefix)):
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(2 * REPORT_TIMEOUT_SECONDS)
        cluster.run_command("volume", "delete", "disk", expected_status=1)


def expect_refused_deletion(cluster):
    def has_deletion_verdict():
        result = cluster.run_command("volume", "delete", "disk", expected_status=None)
        return result.returncode == 0 or "attached by web" in result.stderr

    wait_until(has_deletion_verdict, "a deletion attempt with every controller's reports")
    if "disk" not in cluster.get_volume_names():
        pytest.fail("volume 'disk' was deleted while host 'web' had it open")


def test_deletion_refuses_a_paused_library_process(cluster):
    cluster.create_volume("disk", MIB)
    process = multiprocessing.get_context("spawn").Process(
        target=hold_volume_open, args=[cluster.create_host("web", "disk")])
    process.start()
    try:
        wait_until(lambda: cluster.run_query("host", "show", "web")["attached_volumes"] == ["disk"],
                   "the report of the handle")
        os.kill(process.pid, signal.SIGSTOP)
        time.sleep(2 * REPORT_TIMEOUT_SECONDS)
        expect_refused_deletion(cluster)
    finally:
        process.kill()
        process.join()


@contextlib.contextmanager
def pause_process_without_queue(cluster):
    cluster.create_volume("disk", MIB)
    with run_queue_process(cluster.create_host("web", "disk"), "disk",
                           has_queue=False) as process_id:
        wait_until(lambda: cluster.run_query("host", "show", "web")["attached_volumes"] == ["disk"],
                   "the report of the handle")
        os.kill(process_id, signal.SIGSTOP)
        yield


def test_deletion_refuses_a_paused_process_without_a_queue_until_it_exits(cluster):
    with pause_process_without_queue(cluster):
        time.sleep(2 * REPORT_TIMEOUT_SECONDS)
        result = cluster.run_command("volume", "delete", "disk", expected_status=1)
        assert "attached by web" in result.stderr
    cluster.run_command("volume", "delete", "disk")


@pytest.mark.xfail(reason="only a connection records the handles of a process without a session",
                   strict=True, raises=pytest.fail.Exception)
def test_deletion_refuses_a_paused_process_without_a_queue_after_restarts(cluster):
    with pause_process_without_queue(cluster):
        for name in cluster.get_node_names("controller"):
            cluster.terminate_nodes(name)
            cluster.start_node(name)
            cluster.wait_for_health()
        expect_refused_deletion(cluster)


def write_after_pause(config_path, pipe):
    """Opens the volume "empty", and its queue only when `pipe` asks for the write."""
    library = ctypes.CDLL(str(LIBRARY_PATH))
    cluster = open_handle(library.symblock_open_cluster, os.fsencode(config_path))
    volume = open_handle(library.symblock_open_volume, cluster, b"empty")
    pipe.send("open")
    pipe.recv()
    queue = open_handle(library.symblock_open_queue, cluster, 1)
    try:
        call_function(library.symblock_write, queue, volume, 0, BLOCK_SIZE, b"2" * BLOCK_SIZE)
        pipe.send(0)
    except OSError as error:
        pipe.send(error.errno)


def test_a_handle_that_deletion_cannot_see_loses_no_data(start_cluster):
    """Only its connection shows a silent process without a queue, and a restart ends that."""
    cluster = start_cluster(controllers=2)
    cluster.run_command("volume", "create", "empty", "written", "--size", MIB)
    open_disk(cluster, "written").write(b"1" * BLOCK_SIZE)
    config_path = cluster.create_host("web", "empty", "written")
    context = multiprocessing.get_context("spawn")
    pipe, process_pipe = context.Pipe()
    process = context.Process(target=write_after_pause, args=[config_path, process_pipe])
    process.start()
    try:
        assert pipe.poll(60) and pipe.recv() == "open"
        os.kill(process.pid, signal.SIGSTOP)
        cluster.kill_nodes("controller-1", "controller-2")
        cluster.start()
        assert cluster.get_error("volume", "delete", "written")["options"] == ["--accept-data-loss"]
        cluster.run_command("volume", "delete", "empty")
        cluster.create_volume("empty", MIB)
        cluster.run_command("host", "grant", "web", "empty")
        os.kill(process.pid, signal.SIGCONT)
        pipe.send("write")
        assert pipe.poll(60) and pipe.recv() == errno.ENODEV
    finally:
        process.kill()
        process.join()
    assert open_disk(cluster, "empty").read(BLOCK_SIZE) == bytes(BLOCK_SIZE)
    assert open_disk(cluster, "written").read(BLOCK_SIZE) == b"1" * BLOCK_SIZE
