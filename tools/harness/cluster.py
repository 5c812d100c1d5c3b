"""A local cluster, controlled through the symblock command line and through signals."""

import argparse
import contextlib
import dataclasses
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Self

import psutil

from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

COMMAND_TIMEOUT_SECONDS = 300


def find_binary() -> Path:
    """Returns $SYMBLOCK_BINARY, or the binary that `make build` writes."""
    default_path = Path(__file__).resolve().parents[2] / "build" / "bin" / "symblock"
    return Path(os.environ.get("SYMBLOCK_BINARY", default_path)).resolve()


class CommandError(Exception):
    """A symblock command exited with an unexpected status."""


@dataclasses.dataclass(frozen=True)
class ClusterOptions:
    """Options of `symblock up`. The defaults are a small cluster; None omits an option."""

    controllers: int | None = 3
    shards: int | None = 1
    cache_size: str | None = "64M"
    pool_nodes: int | None = 3
    pool_shards: int | None = 1
    pool_capacity: str | None = "1G"
    pool_replicas: int | None = None
    etcd_members: int | None = 1
    slices: int | None = 128
    destage_age: str | None = None
    failure_timeout: str | None = None
    nvme: str | None = None  # "true" or "false".
    pin_shards: str | None = "false"  # The same. Concurrent clusters would pin to the same CPUs.

    def format_arguments(self) -> list[str]:
        return [f"--{name.replace('_', '-')}={value}"
                for name, value in dataclasses.asdict(self).items() if value is not None]

    def add_arguments(self, parser: argparse.ArgumentParser) -> None:
        """Adds each field as an option, whose default is the field's value."""
        for name, value in dataclasses.asdict(self).items():
            parser.add_argument(f"--{name.replace('_', '-')}", default=value,
                                type=int if isinstance(value, int) else str,
                                help="as for `symblock up`")

    @classmethod
    def read_arguments(cls, arguments: argparse.Namespace) -> Self:
        return cls(**{field.name: getattr(arguments, field.name)
                      for field in dataclasses.fields(cls)})


@dataclasses.dataclass(frozen=True)
class Node:
    """An entry of nodes.json. Fields that the role lacks are empty."""

    name: str
    role: str
    pid: int = 0
    nbd_uri: str = ""
    nvme_endpoint: str = ""
    vhost_user_directory: str = ""
    cache_path: str = ""
    data_dir: str = ""
    log_path: str = ""
    metrics_uri: str = ""
    api_uri: str = ""
    ca_path: str = ""


class Cluster:
    """As a context manager, starts the cluster on entry and destroys it on exit."""

    def __init__(self, directory: Path, options: ClusterOptions = ClusterOptions()) -> None:
        self.directory = directory.resolve()
        self.options = options
        self.config_path = self.directory / "client.toml"
        self.host_cpus: list[int] = []  # For `symblock bench`. If empty, those of this process.

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.destroy()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.destroy()

    def get_environment(self) -> dict[str, str]:
        return {**os.environ, "SYMBLOCK_CONFIG": str(self.config_path)}

    def run_command(self, *arguments: object, expected_status: int | None = 0,
                    timeout_seconds: float = COMMAND_TIMEOUT_SECONDS,
                    ) -> subprocess.CompletedProcess[str]:
        """Runs `symblock ARGUMENTS`. An expected_status of None accepts any exit status."""
        command = [str(argument) for argument in (find_binary(), *arguments)]
        result = subprocess.run(command, env=self.get_environment(), stdin=subprocess.DEVNULL,
                                capture_output=True, text=True, timeout=timeout_seconds)
        if expected_status not in (None, result.returncode):
            raise CommandError(f"{' '.join(command[:12])} exited with status {result.returncode}, "
                               f"expected {expected_status}:\n{result.stdout}{result.stderr}")
        return result

    def start_command(self, *arguments: str) -> subprocess.Popen[bytes]:
        """Starts `symblock ARGUMENTS` without waiting for it, and discards its output."""
        return subprocess.Popen([find_binary(), *arguments], env=self.get_environment(),
                                stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                                stderr=subprocess.DEVNULL)

    def run_query(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def get_error(self, *arguments: object, expected_status: int = 1) -> Any:
        """Runs a command that must fail, and returns its error object."""
        result = self.run_command(*arguments, "--json", expected_status=expected_status)
        return json.loads(result.stdout)["error"]

    def start(self) -> None:
        """Creates the cluster, or starts its stopped nodes, and waits until it serves I/O."""
        self.run_command("up", "--dir", self.directory, "--detach",
                         *self.options.format_arguments())

    def stop(self) -> None:
        self.run_command("down", "--dir", self.directory)

    def destroy(self) -> None:
        """Kills every node and deletes all data. Keeps the configuration and the logs."""
        nodes = self.get_nodes() if (self.directory / "nodes.json").exists() else []
        self.kill_nodes(*(node.name for node in nodes))
        for node in nodes:
            self.erase_storage(node.name)

    def get_nodes(self, role: str | None = None) -> list[Node]:
        field_names = {field.name for field in dataclasses.fields(Node)}
        entries = json.loads((self.directory / "nodes.json").read_text())
        return [Node(**{key: value for key, value in entry.items() if key in field_names and value})
                for entry in entries if role in (None, entry["role"])]

    def get_node_names(self, role: str | None = None) -> list[str]:
        return [node.name for node in self.get_nodes(role)]

    def get_node(self, name: str) -> Node:
        return {node.name: node for node in self.get_nodes()}[name]

    def get_volume_uri(self, volume_name: str, node_name: str = "agent") -> str:
        return f"{self.get_node(node_name).nbd_uri}/{volume_name}"

    def find_process(self, name: str) -> psutil.Process | None:
        """Returns the node's running or paused process, never one that reuses its pid."""
        pid = self.get_node(name).pid
        with contextlib.suppress(psutil.Error):
            if pid and Path((process := psutil.Process(pid)).cwd()) == self.directory:
                return process
        return None

    def send_signal(self, name: str, signal_number: int) -> None:
        process = self.find_process(name)
        if process is None:
            raise ProcessLookupError(f"node {name} is not running")
        process.send_signal(signal_number)
        # The other threads keep serving requests until the main thread has received SIGSTOP.
        while signal_number == signal.SIGSTOP and process.status() == psutil.STATUS_RUNNING:
            os.sched_yield()

    def kill_nodes(self, *names: str) -> None:
        """Sends SIGKILL to the running nodes among names, and waits until they have exited.

        All of them are stopped first, so that none reacts to the failure of another.
        """
        processes = [process for name in names if (process := self.find_process(name))]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)
        wait_until(lambda: all(map(has_exited, processes)), f"the exit of {names}")

    def terminate_nodes(self, *names: str) -> None:
        """Sends SIGTERM to the nodes that run, and waits until they have exited by themselves."""
        processes = [process for process in map(self.find_process, names) if process]
        for process in processes:
            process.terminate()
        wait_until(lambda: all(map(has_exited, processes)), f"the exit of {names}")

    def erase_storage(self, name: str) -> None:
        """Deletes a stopped node's cache file or data directory, and its storage ID file."""
        node = self.get_node(name)
        (self.directory / f"{name}.id").unlink(missing_ok=True)
        if node.cache_path:
            Path(node.cache_path).unlink(missing_ok=True)
        if node.data_dir:
            shutil.rmtree(node.data_dir, ignore_errors=True)

    def destroy_nodes(self, *names: str) -> None:
        """Kills the nodes at once and erases their storage, like the loss of their machines."""
        self.kill_nodes(*names)
        for name in names:
            self.erase_storage(name)

    def start_node(self, name: str, *options: str) -> None:
        self.run_command("start", "--dir", self.directory, name, *options)

    @contextlib.contextmanager
    def pause_node(self, name: str) -> Iterator[None]:
        self.send_signal(name, signal.SIGSTOP)
        try:
            yield
        finally:
            with contextlib.suppress(ProcessLookupError):
                self.send_signal(name, signal.SIGCONT)

    def get_status(self) -> Any:
        return self.run_query("status")

    def try_get_status(self) -> Any:
        """Returns None if no controller answers."""
        result = self.run_command("status", "--json", expected_status=None)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_node_status(self, name: str) -> Any:
        status = self.get_status()
        return {node["name"]: node for node in status["controllers"] + status["pool_nodes"]}[name]

    def wait_for_health(self, health: str = "ok",
                        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        wait_until(lambda: health == str(self.get_status()["health"]), f"health {health}",
                   timeout_seconds)

    def wait_for_state(self, name: str, state: str) -> None:
        """Waits until the map lists a controller or a pool node as "up" or "down"."""
        wait_until(lambda: state == str(self.get_node_status(name)["state"]),
                   f"{name} to be {state}")

    def wait_for_destage(self) -> None:
        wait_until(lambda: not self.get_status()["dirty_bytes"], "dirty_bytes to reach 0")

    def create_volume(self, name: str, size: int | str, policy: str = "write-back") -> None:
        self.run_command("volume", "create", name, "--size", size, "--policy", policy)

    def get_volume_names(self) -> list[str]:
        return [volume["name"] for volume in self.run_query("volume", "list")]

    def create_host(self, name: str, *volume_names: str) -> Path:
        """Grants it the volumes, and returns the path of its client file."""
        config_path = self.directory / f"{name}.toml"
        self.run_command("host", "create", name, "--output", config_path)
        if volume_names:
            self.run_command("host", "grant", name, *volume_names)
        return config_path

    def list_partner_pairs(self) -> list[list[str]]:
        """Returns the names of the home and the mirror of each slice that has both."""
        return wait_until(lambda: [[entry["home"], *entry["mirrors"]]
                                   for entry in self.run_query("slice", "list")
                                   if entry["mirrors"]], "a slice with a mirror")

    def locate_offset(self, volume_name: str, offset: int) -> Any:
        return self.run_query("volume", "locate", volume_name, offset)


def has_exited(process: psutil.Process) -> bool:
    """The main thread is a zombie before the other threads have released the process's files."""
    try:
        return bool(process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1)
    except psutil.NoSuchProcess:
        return True
