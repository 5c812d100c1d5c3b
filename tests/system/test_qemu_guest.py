"""A Linux guest under software emulation, with a virtio disk on a clone."""

import contextlib
import subprocess
import urllib.parse

from harness import wait_until
from linux_guest import check_file_system, create_file_system, make_qemu_command
from volume_data import BLOCK_SIZE, TOOL_TIMEOUT_SECONDS, assert_contents, run_tool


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
