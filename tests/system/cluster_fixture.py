"""The files of a whole cluster that was killed with dirty data. As a script, writes this release's.

Later releases must start from each archive, so the contents of its volumes must never change.
"""

import contextlib
import random
import re
import shutil
import struct
import subprocess
import tempfile
import tomllib
from pathlib import Path

from harness import Cluster, ClusterOptions, find_binary, wait_until
from harness.disk import Disk
from volume_data import BLOCK_SIZE, LONG_DESTAGE_AGE, LONG_FAILURE_TIMEOUT, MIB, run_tool

ARCHIVE_DIRECTORY = Path(__file__).resolve().parent / "fixtures"
OPTIONS = ClusterOptions(controllers=2, shards=2, cache_size="34M", pool_nodes=2, pool_shards=2,
                         pool_capacity="64M", slices=64, destage_age=LONG_DESTAGE_AGE,
                         failure_timeout=LONG_FAILURE_TIMEOUT)
VOLUME_SIZE = 16 * MIB
VOLUME_POLICIES = {"back": "write-back", "through": "write-through"}
# (offset, length, tag). The tag None is a trim. The second of each crosses an extent's end.
DESTAGED_WRITES = [(0, 16 * BLOCK_SIZE, 1), (MIB - 1024, 4 * BLOCK_SIZE, 2),
                   (2 * BLOCK_SIZE, BLOCK_SIZE, None),
                   *((index * MIB, 2 * BLOCK_SIZE, 3) for index in range(2, 16))]
DIRTY_WRITES = [(512, BLOCK_SIZE, 4), (3 * MIB - 512, 2 * BLOCK_SIZE, 5),
                (5 * MIB, BLOCK_SIZE, None),
                *((index * MIB + BLOCK_SIZE, BLOCK_SIZE, 6) for index in range(8, 16))]
# From 0.4.0 on: the tag of each of the first three blocks of a volume, its snapshot and its clone.
SNAPSHOT_BLOCK_TAGS = {"image@first": [7, 7, 7], "image": [8, 7, None], "clone": [7, 9, None]}


def make_data(volume_name, offset, length, tag):
    """Each sector is distinct, and compresses well."""
    if tag is None:
        return bytes(length)
    return b"".join(struct.pack("<8sII", volume_name.encode(), position, tag) * 32
                    for position in range(offset, offset + length, 512))


def get_expected_contents(volume_name):
    contents = bytearray(VOLUME_SIZE)
    for offset, length, tag in DESTAGED_WRITES + DIRTY_WRITES:
        contents[offset:offset + length] = make_data(volume_name, offset, length, tag)
    return contents


def get_expected_blocks(export_name):
    return b"".join(make_data("image", index * BLOCK_SIZE, BLOCK_SIZE, tag)
                    for index, tag in enumerate(SNAPSHOT_BLOCK_TAGS[export_name]))


class FixtureCluster(Cluster):
    """Moves the cluster to a loopback address of its own, and its caches to cache_directory.

    `symblock up` supports neither, so the nodes run as child processes.
    """

    def __init__(self, directory, cache_directory):
        super().__init__(directory)
        address = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
        for path in directory.glob("*.toml"):
            text = re.sub(r"127\.\d+\.\d+\.1\b", address, path.read_text())
            path.write_text(re.sub(r'cache_path = ".*(controller-\d+)"',
                                   rf'cache_path = "{cache_directory}/\1"', text))
        self.config = tomllib.loads((directory / "cluster.toml").read_text())

    def get_volume_uri(self, volume_name, node_name="agent"):
        return f"nbd://{self.config['agent'][0]['nbd_listen']}/{volume_name}"

    def get_run_arguments(self, role, name):
        return ["run", role, "--cluster-file", self.directory / "cluster.toml", name]

    @contextlib.contextmanager
    def run_nodes(self, health="ok"):
        """Starts every node, waits until the cluster has that health, and at the end kills them."""
        def has_health():
            assert [process.args for process in processes if process.poll() is not None] == []
            status = self.try_get_status()
            return status and status["health"] == health and subprocess.run(
                ["nbdinfo", "--size", self.get_volume_uri("back")], capture_output=True).stdout

        processes = []
        try:
            for role in ("etcd", "pool", "controller", "agent"):
                for node in self.config[role]:
                    processes.append(subprocess.Popen(
                        [find_binary(), *self.get_run_arguments(role, node["name"])]))
            wait_until(has_health, f"health {health}")
            yield
        finally:
            for process in processes:
                process.kill()
            for process in processes:
                process.wait()


@contextlib.contextmanager
def extract_cluster(archive_path, directory):
    run_tool("tar", "--extract", "--no-same-owner", "--file", archive_path, cwd=directory)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as cache_directory:
        (directory / "caches").mkdir(exist_ok=True)  # A stopped cluster needs none.
        shutil.copytree(directory / "caches", cache_directory, dirs_exist_ok=True)
        shutil.rmtree(directory / "caches")
        yield FixtureCluster(directory, cache_directory)


def apply_writes(cluster, writes):
    for name in VOLUME_POLICIES:
        disk = Disk(cluster.get_volume_uri(name))
        for offset, length, tag in writes:
            if tag is None:
                disk.trim(length, offset)
            else:
                disk.write(make_data(name, offset, length, tag), offset)


def write_changed_blocks(cluster, export_name):
    disk = Disk(cluster.get_volume_uri(export_name))
    for index, tag in enumerate(SNAPSHOT_BLOCK_TAGS[export_name]):
        offset = index * BLOCK_SIZE
        if tag is None:
            disk.trim(BLOCK_SIZE, offset)
        elif tag != SNAPSHOT_BLOCK_TAGS["image@first"][index]:
            disk.write(make_data("image", offset, BLOCK_SIZE, tag), offset)


def create_snapshot_and_settings(cluster):
    cluster.create_volume("image", 3 * BLOCK_SIZE, "write-through")
    Disk(cluster.get_volume_uri("image")).write(get_expected_blocks("image@first"), 0)
    for line in ["snapshot create image@first --durable", "snapshot hold image@first",
                 "volume clone image@first clone",
                 "volume set clone --policy write-through --max-iops 5000 --weight 7",
                 "schedule create daily clone --every 24h --keep 3",
                 "host create initiator --nqn nqn.initiator -o -", "host grant initiator clone",
                 f"admin create monitor --role viewer -o {cluster.directory}/monitor.toml"]:
        cluster.run_command(*line.split())
    for name in ("image", "clone"):
        write_changed_blocks(cluster, name)


def write_archive(directory, cache_directory):
    with Cluster(directory, OPTIONS) as cluster:
        for name, policy in VOLUME_POLICIES.items():
            cluster.create_volume(name, VOLUME_SIZE, policy)
        cluster.run_command("host", "create", "host", "--output", directory / "host.toml")
        cluster.run_command("host", "grant", "host", "back")
        apply_writes(cluster, DESTAGED_WRITES)
        create_snapshot_and_settings(cluster)
        cluster.stop()
        cluster.start()  # Ends the planned stop.
        cluster.kill_nodes(*cluster.get_node_names())
        for node in cluster.get_nodes("controller"):
            shutil.move(node.cache_path, cache_directory / node.name)

        moved_cluster = FixtureCluster(directory, cache_directory)
        with moved_cluster.run_nodes():
            apply_writes(moved_cluster, DIRTY_WRITES)
            assert moved_cluster.get_status()["dirty_bytes"] > 0
        shutil.copytree(cache_directory, directory / "caches")
        version = cluster.run_command("--version").stdout.split()[-1]
        run_tool("tar", "--create", "--gzip", "--sparse", "--hole-detection=raw", "--sort=name",
                 "--owner=0", "--group=0", "--numeric-owner", "--mtime=@0",
                 "--exclude=*.tmp", "--exclude=member.key", "--exclude=member.crt",
                 "--file", ARCHIVE_DIRECTORY / f"{version}.tar.gz",
                 "cluster.toml", "cluster.key", "client.toml", "host.toml", "monitor.toml",
                 "caches",
                 *(f"{name}.id" for name in cluster.get_node_names("pool")),
                 *(path.name for path in directory.glob("*.id.machine")),
                 *(node.name for node in cluster.get_nodes() if node.role not in ("agent", "api")),
                 cwd=directory)


if __name__ == "__main__":
    with (tempfile.TemporaryDirectory() as directory_name,
          tempfile.TemporaryDirectory(dir="/dev/shm") as cache_directory_name):
        write_archive(Path(directory_name), Path(cache_directory_name))
