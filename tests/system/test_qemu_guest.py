"""A Linux guest under software emulation, with a virtio disk on a symblock volume."""

import contextlib
import hashlib
import re
import subprocess
import urllib.parse

from harness import wait_until
from linux_guest import make_qemu_command
from volume_data import BLOCK_SIZE, TOOL_TIMEOUT_SECONDS, run_tool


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
        """Returns the checksum of each file's last contents."""
        self.process.communicate(b"stop\n", timeout=TOOL_TIMEOUT_SECONDS)
        console = self.read_console()
        assert "guest finished" in console and "I/O error" not in console, console
        return {name: checksum
                for checksum, name in re.findall(r"checksum (\w+) +/mnt/(\S+)", console)}


@contextlib.contextmanager
def start_guest(directory, uri):
    address = urllib.parse.urlsplit(uri)
    command = [*make_qemu_command(directory, "init", ["virtio_pci", "virtio_blk"]),
               "-serial", "stdio",
               "-device", "virtio-blk-pci,drive=disk,werror=report",
               "-blockdev", "driver=nbd,node-name=disk,discard=unmap,reconnect-delay=600,"
               f"export={address.path[1:]},server.type=inet,server.host={address.hostname},"
               f"server.port={address.port}"]
    console_path = directory / "console.log"
    with console_path.open("wb") as console, subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=console, stderr=subprocess.STDOUT) as process:
        try:
            yield Guest(process, console_path)
        finally:
            process.kill()


def test_guest_verifies_its_disk_through_node_failures(start_cluster, scratch_directory):
    cluster = start_cluster(controllers=4)
    cluster.create_volume("guest", "64M")
    uri = cluster.get_volume_uri("guest")
    image_path = scratch_directory / "disk.raw"
    run_tool("mkfs.ext4", "-q", "-b", BLOCK_SIZE, image_path, "64M")
    run_tool("nbdcopy", image_path, uri)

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
        checksums = guest.finish()

    run_tool("nbdcopy", uri, image_path)
    run_tool("e2fsck", "-fn", image_path)
    assert len(checksums) == 4
    for name, checksum in checksums.items():
        run_tool("debugfs", "-R", f"dump /{name} {name}", image_path, cwd=scratch_directory)
        assert hashlib.md5((scratch_directory / name).read_bytes()).hexdigest() == checksum
