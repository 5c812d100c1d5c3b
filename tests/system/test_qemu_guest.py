"""A Linux guest under software emulation, with a virtio disk over NBD or vhost-user."""

import contextlib
import json
import socket
import subprocess
import tempfile
import urllib.parse
import zlib
from pathlib import Path

import pytest

from harness import wait_until
from host_agent import run_agent
from linux_guest import check_file_system, create_file_system, make_qemu_command
from vhost_front_end import wait_for_socket
from volume_data import BLOCK_SIZE, MIB, TOOL_TIMEOUT_SECONDS, assert_contents, run_tool

MODULE_NAMES = ["virtio_pci", "virtio_blk"]
# Without KVM, QEMU before 9.0 can miss a CPU's writes during a migration if the size of the memory
# is a multiple of 256 KiB (journal/vhost-user.md).
MIGRATED_MEMORY_SIZE = "262152K"


class Guest:
    def __init__(self, process, console_path):
        self.process = process
        self.console_path = console_path

    def read_console(self):
        return self.console_path.read_text(errors="replace")

    def count_rounds(self):
        assert self.process.poll() is None, self.read_console()
        return self.read_console().count("verified round")

    def wait_for_rounds(self):
        """Waits for two rounds, of which the second starts after this call."""
        expected_count = self.count_rounds() + 2
        wait_until(lambda: self.count_rounds() >= expected_count, f"round {expected_count}",
                   TOOL_TIMEOUT_SECONDS)

    def finish(self):
        """Returns the console's output."""
        self.process.communicate(b"stop\n", timeout=TOOL_TIMEOUT_SECONDS)
        return self.read_console()


@contextlib.contextmanager
def run_qemu(command, console_path, **process_options):
    with console_path.open("wb") as console, subprocess.Popen(
            [*command, "-serial", "stdio"], stdin=subprocess.PIPE, stdout=console,
            stderr=subprocess.STDOUT, **process_options) as process:
        try:
            yield Guest(process, console_path)
        finally:
            process.kill()


def start_guest(directory, uri):
    address = urllib.parse.urlsplit(uri)
    command = [*make_qemu_command(directory, "init", MODULE_NAMES),
               "-device", "virtio-blk-pci,drive=disk,werror=report",
               "-blockdev", "driver=nbd,node-name=disk,discard=unmap,reconnect-delay=600,"
               f"export={address.path[1:]},server.type=inet,server.host={address.hostname},"
               f"server.port={address.port}"]
    return run_qemu(command, directory / "console.log")


def move_kernel_to_volume(command, uri, image_path):
    """Makes a volume of 32 MiB bootable. Returns `command` without its kernel."""
    kernel_path, initramfs_path, parameters = command[command.index("-kernel") + 1::2]
    config_path = image_path.with_name("syslinux.cfg")
    config_path.write_text(f"default /linux initrd=/initrd {parameters}\n")
    run_tool("mformat", "-C", "-i", image_path, "-t", 32, "-h", 64, "-s", 32, "::")
    for path, name in [(kernel_path, "linux"), (initramfs_path, "initrd"), (config_path, "")]:
        run_tool("mcopy", "-i", image_path, path, f"::/{name}")
    run_tool("syslinux", "--install", image_path)
    run_tool("nbdcopy", image_path, uri)
    return command[:command.index("-kernel")]


def read_memory_files(guest, name):
    return [path.read_bytes() for path in Path(f"/proc/{guest.process.pid}/fd").iterdir()
            if name in str(path.resolve())]


def has_inflight_request(guest):
    """Reads the entries of QEMU's in-flight tables, which follow a header of 2,096 bytes.

    The last 24 bytes identify the volume.
    """
    return any(any(table[2096:-24]) for table in read_memory_files(guest, "symblock-inflight"))


def hash_guest_memory(guest):
    [memory] = read_memory_files(guest, "memory-backend")
    return zlib.crc32(memory)


@contextlib.contextmanager
def start_vhost_guest(command, socket_directory, console_path):
    """Yields the guest, and a function that executes a QMP command."""
    for name in ("guest", "boot"):
        wait_for_socket(socket_directory, name)
    monitor, qemu_end = socket.socketpair()
    command = [*command, "-smp", "2", "-m", MIGRATED_MEMORY_SIZE,
               "-machine", "memory-backend=memory",
               "-object", f"memory-backend-memfd,id=memory,size={MIGRATED_MEMORY_SIZE},share=on",
               "-chardev", "socket,id=disk,path=guest.sock,reconnect=1",
               "-device", "vhost-user-blk-pci,chardev=disk,num-queues=2",
               "-chardev", "socket,id=boot,path=boot.sock,reconnect=1",
               "-device", "vhost-user-blk-pci,chardev=boot,bootindex=0",
               "-chardev", f"socket,id=monitor,fd={qemu_end.fileno()}",
               "-mon", "chardev=monitor,mode=control"]
    monitor.settimeout(TOOL_TIMEOUT_SECONDS)
    replies = (reply for reply in map(json.loads, monitor.makefile())
               if "return" in reply or "error" in reply)

    def execute(name, **arguments):
        monitor.sendall(json.dumps({"execute": name, "arguments": arguments}).encode())
        return next(replies)["return"]

    with monitor, qemu_end, run_qemu(command, console_path, cwd=socket_directory,
                                     pass_fds=[qemu_end.fileno()]) as guest:
        qemu_end.close()
        execute("qmp_capabilities")
        yield guest, execute


def test_guest_verifies_its_disk_through_node_failures(start_cluster, scratch_directory):
    cluster = start_cluster(controllers=4)
    cluster.create_volume("image", "64M")
    image_path = scratch_directory / "disk.raw"
    create_file_system(cluster.get_volume_uri("image"), image_path)
    image = image_path.read_bytes()
    cluster.run_command("snapshot", "create", "image@empty")
    cluster.run_command("volume", "clone", "image@empty", "guest", "sibling")
    uri = cluster.get_volume_uri("guest")

    with start_guest(scratch_directory, uri) as guest:
        guest.wait_for_rounds()
        # Every round commits to the journal, so its home is always in use.
        journal_block = int(run_tool("debugfs", "-R", "bmap <8> 1", image_path))
        journal_offset = journal_block * BLOCK_SIZE
        cluster.destroy_nodes(cluster.locate_offset("guest", journal_offset)["home"])
        guest.wait_for_rounds()
        cluster.wait_for_health()
        with cluster.pause_node(name := cluster.locate_offset("guest", journal_offset)["home"]):
            cluster.wait_for_state(name, "down")
            guest.wait_for_rounds()
        guest.wait_for_rounds()
        cluster.kill_nodes("agent")
        cluster.start_node("agent")
        guest.wait_for_rounds()
        check_file_system(uri, image_path, guest.finish())
    assert_contents(cluster, "sibling", image)


def test_guest_boots_from_vhost_user_and_keeps_its_data(cluster, scratch_directory):
    cluster.create_volume("guest", "64M")
    cluster.create_volume("boot-image", "32M")
    uri = cluster.get_volume_uri("guest")
    image_path = scratch_directory / "disk.raw"
    create_file_system(uri, image_path)
    command = move_kernel_to_volume(make_qemu_command(scratch_directory, "init", MODULE_NAMES),
                                    cluster.get_volume_uri("boot-image"),
                                    scratch_directory / "boot.raw")
    cluster.run_command("snapshot", "create", "boot-image@ready")
    cluster.run_command("volume", "clone", "boot-image@ready", "boot")

    def wait_for_size(guest, size):
        wait_until(lambda: f"on {size} bytes" in guest.read_console(), f"a disk of {size} bytes")

    with contextlib.ExitStack() as stack:
        source, execute = stack.enter_context(start_vhost_guest(
            command, cluster.get_node("agent").vhost_user_directory,
            scratch_directory / "source.log"))
        source.wait_for_rounds()
        journal_offset = int(run_tool("debugfs", "-R", "bmap <8> 1", image_path)) * BLOCK_SIZE
        cluster.destroy_nodes(cluster.locate_offset("guest", journal_offset)["home"])
        source.wait_for_rounds()
        # The guest's reader then keeps one buffer throughout the migration, and always has a
        # request that finishes only when the queue stops.
        cluster.run_command("volume", "set", "boot", "--max-iops", 10)
        cluster.run_command("volume", "resize", "guest", "--size", "65M")
        wait_for_size(source, 65 * MIB)

        # Without the pool, the guest's next flush is unfinished when the agent dies.
        with contextlib.ExitStack() as pauses:
            for name in cluster.get_node_names("pool"):
                pauses.enter_context(cluster.pause_node(name))
            wait_until(lambda: has_inflight_request(source), "a request of the guest")
            cluster.kill_nodes("agent")
        cluster.run_command("volume", "resize", "guest", "--size", "66M")
        cluster.start_node("agent")
        source.wait_for_rounds()
        wait_for_size(source, 66 * MIB)

        socket_directory = scratch_directory / "sockets"
        stack.enter_context(run_agent(cluster.create_host("target", "guest", "boot"),
                                      "--vhost-user-dir", socket_directory))
        stream_uri = f"unix:{stack.enter_context(tempfile.TemporaryDirectory())}/migration"
        target, execute_on_target = stack.enter_context(start_vhost_guest(
            [*command, "-S", "-incoming", stream_uri], socket_directory,
            scratch_directory / "target.log"))
        execute("migrate", uri=stream_uri)
        wait_until(lambda: execute("query-migrate")["status"] in ("completed", "failed"),
                   "the migration")
        assert execute("query-migrate")["status"] == "completed"
        wait_until(lambda: execute_on_target("query-status")["status"] == "paused", "its arrival")
        assert hash_guest_memory(target) == hash_guest_memory(source)
        execute_on_target("cont")
        target.wait_for_rounds()
        output = target.finish()
        assert "bytes trimmed" in output
        check_file_system(uri, image_path, source.read_console() + output)
        # A guest that has powered off leaves no mark.
        wait_until(lambda: json.loads(cluster.run_command(
            "host", "delete", "target", "--json", expected_status=None).stdout).get("marks") == [],
            "the end of the target's attachments")


@pytest.mark.xfail(reason="QEMU before 9.1 ignores a disconnection while its guest is paused",
                   strict=False, raises=TimeoutError)
def test_paused_guest_reconnects_after_an_agent_restart(cluster, scratch_directory):
    for name in ("guest", "boot"):
        cluster.create_volume(name, MIB)
    with start_vhost_guest(["qemu-system-x86_64", "-S", "-nodefaults", "-display", "none"],
                           cluster.get_node("agent").vhost_user_directory,
                           scratch_directory / "console.log") as (_, execute):
        cluster.kill_nodes("agent")
        execute("cont")
        cluster.start_node("agent")
        maps_path = Path(f"/proc/{cluster.find_process('agent').pid}/maps")
        wait_until(lambda: "symblock-inflight" in maps_path.read_text(),
                   "the firmware's start of a queue", 5)
