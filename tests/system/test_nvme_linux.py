"""Linux's NVMe/TCP driver and nvme-cli, against the controllers of a cluster."""

import contextlib
import json
import subprocess

import pytest

from harness import wait_until
from linux_guest import (KERNEL_DIRECTORY, NEWER_KERNEL_DIRECTORY, check_file_system,
                         create_file_system, make_qemu_command)
from node_metrics import list_values
from volume_data import BLOCK_SIZE, MIB, TOOL_TIMEOUT_SECONDS, open_disk, overwrite_volume

HOST_ID = "00000000-0000-4000-8000-000000000001"
HOST_NQN = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"
# The guest reaches this machine's loopback address here.
TARGET_ADDRESS = "10.0.2.2"
TARGET_OPTIONS = f"--transport tcp --traddr {TARGET_ADDRESS} --hostid {HOST_ID}"
CONNECT_OPTIONS = "--ctrl-loss-tmo -1 --reconnect-delay 1 --keep-alive-tmo 3"
DIGEST_OPTIONS = "--hdr-digest --data-digest"
ADDRESS_OPTIONS = ("--nvme-address", "127.0.0.1")
MODULE_NAMES = ["virtio_pci", "virtio_net", "crc32c_generic", "nvme_tcp"]
# Authentication needs random numbers.
NEWER_MODULE_NAMES = [*MODULE_NAMES, "drbg"]
STEP_TIMEOUT_SECONDS = 90
# The multipath devices, and the paths of each.
DEVICES = "/sys/class/nvme-subsystem/*/nvme*n*"
PATHS = "/sys/block/nvme*c*n*"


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
        wait_until(lambda: self.run_command(f"({command}) 2> /dev/null; true").split()
                   == expected_words, f"{expected_words} from {command}", STEP_TIMEOUT_SECONDS)

    def wait_for_paths(self, count):
        self.wait_for_output("cat /sys/class/nvme/*/state", ["live"] * count)
        self.wait_for_output(f"cat {PATHS}/ana_state", ["optimized"] * count)

    def connect_path(self, cluster, node, options="", is_success=True):
        subsystem_nqn = cluster.get_status()["nvme_subsystem_nqn"]
        self.run_command(f"nvme connect {TARGET_OPTIONS} --trsvcid {get_port(node)} --hostnqn "
                         f"{HOST_NQN} --nqn {subsystem_nqn} {CONNECT_OPTIONS} {options}",
                         is_success)

    def get_device(self):
        return "/dev/" + self.run_command(f"basename {DEVICES}")

    def wait_for_rounds(self):
        """Waits for two rounds of guest/write_files, of which the second starts after this call."""
        def count_rounds():
            output = self.run_command("cat /output")
            assert "exited" not in output, output
            return output.count("verified round")

        expected_count = count_rounds() + 2
        wait_until(lambda: count_rounds() >= expected_count, f"round {expected_count}",
                   STEP_TIMEOUT_SECONDS)


@contextlib.contextmanager
def start_guest(directory, kernel_directory):
    """It is killed after the timeout, which ends a read from it."""
    module_names = MODULE_NAMES if kernel_directory == KERNEL_DIRECTORY else NEWER_MODULE_NAMES
    command = ["timeout", str(TOOL_TIMEOUT_SECONDS),
               *make_qemu_command(directory, "nvme_init", module_names, ["/usr/sbin/nvme"],
                                  kernel_directory),
               "-serial", f"file:{directory}/console.log", "-serial", "stdio",
               "-netdev", "user,id=network,ipv6=off",
               "-device", "virtio-net-pci,netdev=network,romfile="]
    with subprocess.Popen(command, text=True, bufsize=1, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        try:
            yield Guest(process)
        finally:
            process.terminate()
            print((directory / "console.log").read_text(errors="replace"))


def get_port(node):
    return node.nvme_endpoint.rpartition(":")[2]


def create_nvme_host(cluster, *options):
    cluster.create_volume("disk", "64M")
    cluster.run_command("host", "create", "guest", "--output", "-", "--nqn", HOST_NQN, *options)
    cluster.run_command("host", "grant", "guest", "disk")


def get_secret_options(cluster):
    secrets = cluster.run_query("host", "secrets", "guest")
    return (f"--dhchap-secret {secrets['dhchap_secret']} "
            f"--dhchap-ctrl-secret {secrets['dhchap_ctrl_secret']}")


def get_namespace_id(cluster, volume_name):
    return str(cluster.run_query("host", "show", "guest")["nvme_namespaces"][volume_name])


def count_nvme_writes(cluster):
    """Returns the count of each controller, by name."""
    counts = list_values(cluster, "nvme_request_duration_seconds_count", '"write"', "controller")
    return dict(zip(cluster.get_node_names("controller"), counts, strict=True))


def advertise_guest_address(cluster):
    cluster.stop()
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace(
        "nvme_threads = 1", f"nvme_threads = 2\nnvme_advertised_address = '{TARGET_ADDRESS}'"))
    cluster.start()


def test_linux_discovers_all_paths_and_follows_its_grants(start_cluster, scratch_directory):
    cluster = start_cluster(nvme="true")
    advertise_guest_address(cluster)
    create_nvme_host(cluster, *ADDRESS_OPTIONS)
    data = bytearray(overwrite_volume(cluster, "disk"))
    ports = sorted(map(get_port, cluster.get_nodes("controller")))
    subsystem_nqn = cluster.get_status()["nvme_subsystem_nqn"]
    with start_guest(scratch_directory, KERNEL_DIRECTORY) as guest:
        options = f"{TARGET_OPTIONS} --trsvcid {ports[0]}"
        guest.run_command(f"nvme discover {options} --hostnqn {HOST_NQN}0", is_success=False)
        records = guest.run_query(f"discover {options} --hostnqn {HOST_NQN}")["records"]
        assert sorted((record["trsvcid"], record["subnqn"]) for record in records) == [
            (port, subsystem_nqn) for port in ports]

        guest.run_command(f"nvme connect-all {options} --hostnqn {HOST_NQN} {CONNECT_OPTIONS} "
                          f"{DIGEST_OPTIONS}")
        guest.wait_for_paths(3)
        volume_id = cluster.run_query("volume", "show", "disk")["id"]
        # A pinned name has the last 48 bits of the same tag.
        name = cluster.run_query("volume", "attach", "disk")["export_name"]
        tag = name.split("~")[0][-12:]
        uuid = f"{tag[:4]}-{tag[4:8]}-8000-80{tag[8:10]}-{tag[10:]}{volume_id:010x}"
        guest.wait_for_output(
            f"cd {DEVICES} && cat nsid size && cut -c 5- uuid && "
            "cat ro queue/physical_block_size queue/fua",
            [get_namespace_id(cluster, "disk"), "131072", uuid, "0", "4096", "1"])
        controller = guest.run_command("basename $(ls -d /sys/class/nvme/nvme* | head -n 1)")
        assert guest.run_query(f"id-ctrl /dev/{controller}")["subnqn"] == subsystem_nqn
        for log_name in ("smart-log", "error-log", "fw-log", "effects-log", "ana-log"):
            guest.run_command(f"nvme {log_name} /dev/{controller}")

        device = guest.get_device()
        guest.run_command(f"dd if={device} of={device} bs=1M count=2 seek=4 iflag=direct "
                          f"oflag=direct conv=fsync && blkdiscard -o 4096 -l 8192 {device} && "
                          f"nvme write-zeroes {device} --start-block 1 --block-count 1")
        data[4 * MIB:6 * MIB] = data[:2 * MIB]
        data[BLOCK_SIZE:3 * BLOCK_SIZE] = bytes(2 * BLOCK_SIZE)
        data[512:1536] = bytes(1024)
        assert open_disk(cluster, "disk").read(len(data)) == data

        cluster.run_command("volume", "resize", "disk", "--size", "128M")
        guest.wait_for_output(f"cat {DEVICES}/size", ["262144"])
        cluster.create_volume("other", "1M")
        cluster.run_command("host", "grant", "guest", "other", "--read-only")
        guest.wait_for_output(f"cat {DEVICES}/ro", ["0", "1"])
        cluster.run_command("host", "revoke", "guest", "disk")
        guest.wait_for_output(f"cat {PATHS}/nsid", [get_namespace_id(cluster, "other")] * 3)

        # The namespace's successor has the same UUID.
        cluster.run_command("host", "grant", "guest", "other")
        guest.wait_for_output(f"cat {PATHS}/nsid", [get_namespace_id(cluster, "other")] * 3)
        guest.run_command(f"nvme reset /dev/{controller}")
        guest.wait_for_paths(3)
        guest.run_command("nvme disconnect-all")
        guest.wait_for_output("ls /sys/class/nvme", [])


def test_linux_never_writes_what_it_queued_during_a_fence(start_cluster, scratch_directory):
    cluster = start_cluster(nvme="true")
    create_nvme_host(cluster, *ADDRESS_OPTIONS)
    with start_guest(scratch_directory, KERNEL_DIRECTORY) as guest:
        for node in cluster.get_nodes("controller"):
            guest.connect_path(cluster, node)
        guest.wait_for_paths(3)
        cluster.run_command("host", "fence", "guest")
        guest.run_command(f"(dd if=/dev/urandom of={guest.get_device()} bs=4k count=1 "
                          "oflag=direct; echo $? > /status) > /dev/null 2>&1 &")
        data = overwrite_volume(cluster, "disk")
        cluster.run_command("host", "unfence", "guest")
        guest.wait_for_output("cat /status", ["1"])
        guest.wait_for_output(f"cat {PATHS}/nsid", [get_namespace_id(cluster, "disk")] * 3)
        assert open_disk(cluster, "disk").read(len(data)) == data
        guest.run_command(f"dd if=/dev/zero of={guest.get_device()} bs=4k count=1 oflag=direct")

        # A dead path keeps the old namespace, and so keeps out its successor.
        cluster.kill_nodes("controller-1")
        cluster.run_command("host", "rekey", "guest", "--output", "-")
        guest.wait_for_output(f"ls -d {PATHS} | wc -l", ["1"])
        guest.run_command("nvme disconnect --device nvme0")
        guest.wait_for_output(f"cat {PATHS}/nsid", [get_namespace_id(cluster, "disk")] * 2)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="Linux rejects a namespace while a dead path has its predecessor")
def test_linux_gets_a_replacement_namespace_while_a_controller_is_down(start_cluster,
                                                                       scratch_directory):
    cluster = start_cluster(nvme="true")
    create_nvme_host(cluster, *ADDRESS_OPTIONS)
    with start_guest(scratch_directory, KERNEL_DIRECTORY) as guest:
        for node in cluster.get_nodes("controller"):
            guest.connect_path(cluster, node)
        guest.wait_for_paths(3)
        cluster.kill_nodes("controller-1")
        for command in ("revoke", "grant"):
            cluster.run_command("host", command, "guest", "disk")
        namespace_id = get_namespace_id(cluster, "disk")
        try:
            wait_until(lambda: namespace_id in guest.run_command(f"cat {PATHS}/nsid; true").split(),
                       "the new namespace", timeout_seconds=10)
        except TimeoutError as error:
            pytest.fail(str(error))


def test_linux_connects_only_with_the_current_secrets(start_cluster, scratch_directory):
    cluster = start_cluster(nvme="true")
    advertise_guest_address(cluster)
    create_nvme_host(cluster)
    node = cluster.get_node("controller-1")
    options = get_secret_options(cluster)
    _, host_secret, _, controller_secret = options.split()
    with start_guest(scratch_directory, NEWER_KERNEL_DIRECTORY) as guest:
        for wrong_options in ("", f"--dhchap-secret {controller_secret}",
                              options.replace(controller_secret, host_secret)):
            guest.connect_path(cluster, node, wrong_options, is_success=False)
        guest.run_command(f"nvme connect-all {TARGET_OPTIONS} --trsvcid {get_port(node)} --hostnqn "
                          f"{HOST_NQN} {CONNECT_OPTIONS} --dhchap-secret {host_secret}")
        guest.wait_for_paths(3)

        cluster.run_command("host", "rekey", "guest", "--output", "-")
        guest.wait_for_output("ls /sys/class/nvme", [])
        guest.connect_path(cluster, node, options, is_success=False)
        guest.connect_path(cluster, node, get_secret_options(cluster))
        guest.wait_for_paths(1)


@pytest.mark.parametrize("policy, kernel_directory", [("numa", KERNEL_DIRECTORY),
                                                      ("round-robin", NEWER_KERNEL_DIRECTORY)],
                         ids=["numa", "round-robin"])
def test_linux_verifies_its_files_through_controller_failures(start_cluster, scratch_directory,
                                                              policy, kernel_directory):
    cluster = start_cluster(nvme="true")
    has_secrets = kernel_directory == NEWER_KERNEL_DIRECTORY
    create_nvme_host(cluster, *(() if has_secrets else ADDRESS_OPTIONS))
    options = f"{get_secret_options(cluster)} {DIGEST_OPTIONS}" if has_secrets else ""
    uri = cluster.get_volume_uri("disk")
    image_path = scratch_directory / "disk.raw"
    create_file_system(uri, image_path)

    def find_busiest_controller():
        """Under `numa`, that is the only one that the guest uses."""
        start_counts = count_nvme_writes(cluster)
        guest.wait_for_rounds()
        counts = {name: count - start_counts[name]
                  for name, count in count_nvme_writes(cluster).items()}
        assert policy == "numa" or all(counts.values())
        return max(counts, key=counts.get)

    def wait_for_recovery():
        guest.wait_for_paths(3)
        cluster.wait_for_health()

    with start_guest(scratch_directory, kernel_directory) as guest:
        for node in cluster.get_nodes("controller"):
            guest.connect_path(cluster, node, options)
        guest.wait_for_paths(3)
        guest.run_command(f"echo {policy} > /sys/block/$(basename {DEVICES})/device/iopolicy")
        guest.run_command(f"(write_files {guest.get_device()}; echo exited) > /output 2>&1 &")

        cluster.kill_nodes(name := find_busiest_controller())
        guest.wait_for_rounds()
        cluster.start_node(name)
        wait_for_recovery()

        with cluster.pause_node(find_busiest_controller()):
            guest.wait_for_rounds()
        wait_for_recovery()

        cluster.run_command("controller", "drain", name := find_busiest_controller())
        guest.wait_for_rounds()
        cluster.run_command("controller", "resume", name)
        cluster.terminate_nodes(name)
        guest.wait_for_rounds()
        cluster.start_node(name)
        wait_for_recovery()

        guest.run_command("touch /stop")
        guest.wait_for_output("tail -n 1 /output", ["exited"])
        check_file_system(uri, image_path, guest.run_command("cat /output; dmesg"))
