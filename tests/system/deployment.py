"""Clusters that `symblock init` describes, with one loopback address per machine."""

import random
import subprocess
import tomllib
from pathlib import Path

from harness import Cluster, find_binary, wait_until

SIZES = ("--cache-size", "64M", "--pool-capacity", "1G", "--shards", 1, "--pool-shards", 1)
ROLES = ("etcd", "pool", "controller")


def run_init(deployment, *arguments, expected_status=0):
    return deployment.run_command("init", "--dir", deployment.directory, *arguments,
                                  expected_status=expected_status)


def read_cluster_file(deployment):
    return tomllib.loads((deployment.directory / "cluster.toml").read_text())


def read_all_files(deployment):
    return {path: path.read_bytes() for path in deployment.directory.rglob("*") if path.is_file()}


def choose_loopback_network():
    """The ports are fixed, so each run has its own addresses."""
    return f"127.{random.randrange(1, 128)}.{random.randrange(255)}"


class Deployment(Cluster):
    """Machines a, b and c, whose nodes are child processes that read one cluster file."""

    def __init__(self, directory, *init_arguments):
        super().__init__(directory)
        self.network = choose_loopback_network()
        self.cluster_path = self.directory / "cluster.toml"
        self.processes = {}
        self.cache_paths = set()
        machines = (f"{name}={self.get_address(index)}" for index, name in enumerate("abc", 1))
        run_init(self, *SIZES, "--slices", 64, "--storage", *machines,
                 *(argument.format(network=self.network) for argument in init_arguments))
        self.edit_cluster_file("/var/lib/symblock/", "")

    def get_address(self, machine_number):
        return f"{self.network}.{machine_number}"

    def edit_cluster_file(self, old_text, new_text):
        text = self.cluster_path.read_text()
        assert old_text in text
        self.cluster_path.write_text(text.replace(old_text, new_text))

    def add_agent(self):
        self.cluster_path.write_text(
            f"trust_loopback_nbd = true\n{self.cluster_path.read_text()}\n"
            f'[[agent]]\nname = "agent"\nnbd_listen = "{self.get_address(1)}:10809"\n')

    def get_volume_uri(self, volume_name, node_name="agent"):
        return f"nbd://{self.get_address(1)}/{volume_name}"

    def start_node(self, name, *options):
        """The name ends with the node's role."""
        self.cache_paths |= {node["cache_path"] for node in read_cluster_file(self)["controller"]}
        with open(self.directory / f"{name}.log", "w") as log:
            self.processes[name] = subprocess.Popen(
                [find_binary(), "run", name.rpartition("-")[2], "--cluster-file",
                 self.cluster_path, name, *options], stdout=log, stderr=log)

    def start(self):
        """Starts the nodes of the cluster file that have no process."""
        config = read_cluster_file(self)
        for role in (*ROLES, "agent"):
            for node in config.get(role, []):
                if node["name"] not in self.processes:
                    self.start_node(node["name"], *(["--bootstrap"] if role == "etcd" else []))

    def kill_nodes(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def wait_for_status(self, predicate, description):
        return wait_until(lambda: (status := self.try_get_status()) and predicate(status)
                          and status, description)

    def wait_until_ready(self):
        """Waits until health is ok, and status has every node of the cluster file as up."""
        config = read_cluster_file(self)
        names = {node["name"] for role in ROLES for node in config[role]}

        def is_ready(status):
            nodes = status["controllers"] + status["pool_nodes"] + status["etcd_members"]
            return status["health"] == "ok" and names == {
                node["name"] for node in nodes if node["state"] == "up"}

        return self.wait_for_status(is_ready, "every node to be up")

    def destroy(self):
        self.kill_nodes(*self.processes)
        for path in self.cache_paths:
            Path(path).unlink(missing_ok=True)
