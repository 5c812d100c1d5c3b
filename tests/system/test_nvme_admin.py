"""Linux's NVMe/TCP driver and nvme-cli, against the target's discovery and admin commands."""

import contextlib
import json
import socket
import subprocess

import pytest

from harness import find_binary, wait_until
from linux_guest import make_qemu_command
from volume_data import MIB, TOOL_TIMEOUT_SECONDS

# Only the build with tests has this program.
TARGET_PATHS = [find_binary().parents[1] / name / "nvme_target" for name in ("test/bin", "bin")]
HOST_ID = "00000000-0000-4000-8000-000000000001"
HOST_NQN = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"
TARGET_OPTIONS = f"--transport tcp --traddr 10.0.2.2 --hostid {HOST_ID}"


@contextlib.contextmanager
def start_process(*command):
    """It is killed after the timeout, which ends a read from it."""
    with subprocess.Popen(["timeout", str(TOOL_TIMEOUT_SECONDS), *command], text=True, bufsize=1,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


class Target:
    def __init__(self, process, ports):
        self.process = process
        self.ports = ports
        self.nqn = process.stdout.readline().strip()

    def set_namespace(self, namespace_id, volume_id, size, is_writable=True):
        print(namespace_id, volume_id, size, int(is_writable), file=self.process.stdin)


class Guest:
    def __init__(self, process):
        self.process = process
        self.read_result()

    def read_result(self):
        output = ""
        while not (line := self.process.stdout.readline()).startswith("exit status "):
            assert line, f"the guest has exited after {output!r}"
            output += line
        return int(line.split()[-1]), output.strip()

    def run_command(self, command, is_success=True):
        print(command, file=self.process.stdin)
        status, output = self.read_result()
        assert (status == 0) == is_success, f"{command}: {output}"
        return output

    def run_query(self, arguments):
        return json.loads(self.run_command(f"nvme {arguments} --output-format json"))

    def wait_for_output(self, command, expected_words):
        wait_until(lambda: self.run_command(f"{command} 2> /dev/null; true").split()
                   == expected_words, f"{expected_words} from {command}", TOOL_TIMEOUT_SECONDS)


@pytest.fixture
def target():
    with socket.create_server(("127.0.0.1", 0)) as first, \
            socket.create_server(("127.0.0.1", 0)) as second:
        ports = [str(listener.getsockname()[1]) for listener in (first, second)]
    path = next(path for path in TARGET_PATHS if path.exists())
    with start_process(path, HOST_NQN, *ports) as process:
        yield Target(process, ports)


@pytest.fixture
def guest(scratch_directory):
    command = make_qemu_command(scratch_directory, "nvme_init",
                                ["virtio_pci", "virtio_net", "crc32c_generic", "nvme_tcp"],
                                ["/usr/sbin/nvme"])
    with start_process(*command, "-serial", "file:/dev/stderr", "-serial", "stdio",
                       "-netdev", "user,id=network,ipv6=off",
                       "-device", "virtio-net-pci,netdev=network,romfile=") as process:
        yield Guest(process)


@pytest.mark.parametrize("digest_options", ["", "--hdr-digest --data-digest"])
def test_linux_discovers_both_paths_and_follows_the_namespaces(target, guest, digest_options):
    target.set_namespace(7, 1, 64 * MIB)
    options = f"{TARGET_OPTIONS} --trsvcid {target.ports[0]}"
    guest.run_command(f"nvme discover {options} --hostnqn {HOST_NQN}0", is_success=False)
    records = guest.run_query(f"discover {options} --hostnqn {HOST_NQN}")["records"]
    assert [(record["trsvcid"], record["subnqn"]) for record in records] == [
        (port, target.nqn) for port in target.ports]

    guest.run_command(f"nvme connect-all {options} --hostnqn {HOST_NQN} {digest_options}")
    guest.wait_for_output("cat /sys/block/nvme*c*n1/ana_state", ["optimized"] * 2)
    device = "/sys/block/nvme?n1"
    guest.wait_for_output(
        f"cd {device} && cat nsid size uuid ro queue/physical_block_size queue/fua",
        ["7", "131072", "01234567-89ab-8000-80cd-ef0000000001", "0", "4096", "1"])
    controller = guest.run_command("basename $(ls -d /sys/class/nvme/nvme* | head -n 1)")
    assert guest.run_query(f"id-ctrl /dev/{controller}")["subnqn"] == target.nqn
    for log_name in ("smart-log", "error-log", "fw-log", "effects-log", "ana-log"):
        guest.run_command(f"nvme {log_name} /dev/{controller}")

    target.set_namespace(7, 1, 128 * MIB)
    guest.wait_for_output(f"cat {device}/size", ["262144"])
    target.set_namespace(8, 2, MIB, is_writable=False)
    guest.wait_for_output("cat /sys/block/nvme?n2/ro", ["1"])
    target.set_namespace(7, 1, 0)
    guest.wait_for_output("cat /sys/block/nvme*c*n*/nsid", ["8", "8"])

    guest.run_command(f"nvme reset /dev/{controller}")
    guest.wait_for_output("cat /sys/class/nvme/*/state", ["live"] * 2)
    guest.run_command("nvme disconnect-all")
    guest.wait_for_output("ls /sys/class/nvme", [])
