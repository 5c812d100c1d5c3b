"""The machines' roles, and the cluster files that every machine derives from them."""

import dataclasses
import json
import os
import subprocess
import tempfile
import tomllib
from pathlib import Path

from harness import CommandError, find_binary
from scale_check.scenarios import Scenario

CONTROLLER_PORT = 7000
POOL_PORT = 7300
METRICS_PORT_OFFSET = 290  # From a node's control port.
ETCD_CLIENT_PORT = 7600
ETCD_PEER_PORT = 7601
SLICES_PER_CONTROLLER = 32


@dataclasses.dataclass(frozen=True)
class Topology:
    """IPv4 addresses by role. A machine's index is its position in get_addresses()."""

    etcd: list[str]
    storage: list[str]
    hosts: list[str]

    def get_addresses(self) -> list[str]:
        return self.etcd + self.storage + self.hosts


@dataclasses.dataclass(frozen=True)
class Keys:
    cluster_id: str
    cluster_key: str
    administrator_key: str

    def get_cache_path(self, storage_index: int) -> Path:
        return Path(f"/dev/shm/symblock-{self.cluster_id}-c{storage_index}")


def write_private_file(path: Path, text: str) -> None:
    """Creates path with mode 0600. Raises FileExistsError if it exists."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
        file.write(text)


def create_keys(path: Path) -> None:
    """Writes the ID and the keys of a placeholder cluster that `symblock init` generates."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "cluster"
        result = subprocess.run(
            [find_binary(), "init", "--dir", directory, "--cache-size=1G", "--pool-capacity=1G",
             "--storage", *(f"s{index}=127.0.0.{index}" for index in (1, 2, 3))],
            capture_output=True, text=True)
        if result.returncode != 0:
            raise CommandError(f"`symblock init` failed: {result.stderr}")
        cluster, client = (tomllib.loads((directory / name).read_text())
                           for name in ("cluster.key", "client.toml"))
    keys = Keys(cluster["cluster_id"], cluster["key"], client["key"])
    write_private_file(path, json.dumps(dataclasses.asdict(keys)))


def format_table(header: str = "", **values: object) -> str:
    """Formats strings, integers, booleans and lists, whose JSON form is also valid TOML."""
    return header + "\n" + "".join(f"{key} = {json.dumps(values[key])}\n" for key in values)


def write_cluster_files(directory: Path, scenario: Scenario, topology: Topology,
                        keys: Keys) -> None:
    text = format_table(
        cluster_id=keys.cluster_id, pool_replicas=3, destage_age=scenario.destage_age,
        slices=SLICES_PER_CONTROLLER * scenario.storage_count, preallocate_cache_images=False,
        preallocate_pool_files=False, preallocate_etcd_reserve=False)
    if topology.storage[0].startswith("127."):
        text += format_table(pin_shards=False)
    for index, address in enumerate(topology.etcd):
        text += format_table("[[etcd]]", name=f"e{index}", address=address, data_dir=f"e{index}",
                             client_port=ETCD_CLIENT_PORT, peer_port=ETCD_PEER_PORT)
    for index, address in enumerate(topology.storage):
        domain = f"d{scenario.get_domain_index(index)}"
        text += format_table(
            "[[controller]]", name=f"c{index}", address=address, port=CONTROLLER_PORT,
            failure_domain=domain, shards=1, data_dir=f"c{index}", cache_size=scenario.cache_size,
            cache_path=str(keys.get_cache_path(index)),
            metrics_listen=f"{address}:{CONTROLLER_PORT + METRICS_PORT_OFFSET}")
        text += format_table(
            "[[pool]]", name=f"p{index}", address=address, port=POOL_PORT, failure_domain=domain,
            shards=1, data_dir=f"p{index}", capacity=scenario.pool_capacity,
            metrics_listen=f"{address}:{POOL_PORT + METRICS_PORT_OFFSET}")
    write_private_file(directory / "cluster.toml", text)
    write_private_file(directory / "cluster.key",
                       format_table(cluster_id=keys.cluster_id, key=keys.cluster_key))
    write_private_file(directory / "client.toml", format_table(
        cluster_id=keys.cluster_id, role="administrator", key=keys.administrator_key,
        controllers=[f"{address}:{CONTROLLER_PORT}" for address in topology.storage]))
