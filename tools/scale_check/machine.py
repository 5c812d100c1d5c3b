"""One machine's part of a scenario.

Once the cluster is healthy, machine 0 creates a volume whose name contains the start time. The
other machines poll for it, and derive every phase from it, so their clocks must be synchronized.
"""

import contextlib
import dataclasses
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil

from harness import CommandError, find_binary
from scale_check.configuration import (CONTROLLER_PORT, ETCD_PEER_PORT, Keys, Topology,
                                       write_cluster_files)
from scale_check.scenarios import Scenario

START_VOLUME_PREFIX = "start-"
STARTUP_TIMEOUT_SECONDS = 120
QUERY_TIMEOUT_SECONDS = 5
POLL_INTERVAL_SECONDS = 2
UNHEALTHY_SLICE_KEYS = ("syncing", "unmirrored", "without_home", "pool_degraded")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def poll_until(get_value: Callable[[], Any], description: str) -> Any:
    """Like harness.wait_until, at an interval that hundreds of machines can use at once."""
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {STARTUP_TIMEOUT_SECONDS} s waiting for "
                               f"{description}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return value


class Machine:
    def __init__(self, index: int, scenario: Scenario, topology: Topology, keys: Keys,
                 data_directory: Path, output_directory: Path) -> None:
        self.index = index
        self.scenario = scenario
        self.topology = topology
        self.keys = keys
        self.data_directory = data_directory.resolve() / f"machine-{index}"
        self.output_directory = output_directory.resolve() / f"machine-{index}"
        # The analysis parses the timestamps of the nodes' logs as UTC.
        self.environment = {**os.environ, "TZ": "UTC",
                            "SYMBLOCK_CONFIG": str(self.data_directory / "client.toml")}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.cleanup = contextlib.ExitStack()

    def run(self) -> None:
        with self.cleanup:
            self.data_directory.mkdir(parents=True)
            self.cleanup.callback(shutil.rmtree, self.data_directory)
            self.output_directory.mkdir(parents=True)
            write_cluster_files(self.data_directory, self.scenario, self.topology, self.keys)
            storage_index = self.index - len(self.topology.etcd)
            if storage_index < 0:
                self.run_etcd()
            elif storage_index < self.scenario.storage_count:
                self.run_storage(storage_index)
            else:
                self.run_host(storage_index - self.scenario.storage_count)

    def write_result(self, name: str, value: object) -> None:
        (self.output_directory / f"{name}.json").write_text(json.dumps(value))

    def get_end_time(self, start_time: int) -> int:
        return start_time + self.scenario.duration_seconds + self.scenario.read_back_seconds

    def try_query(self, *arguments: str) -> Any:
        """Returns the output of `symblock ARGUMENTS --json`, or None on failure or timeout."""
        with contextlib.suppress(subprocess.SubprocessError):
            return json.loads(subprocess.run(
                [find_binary(), *arguments, "--json"], env=self.environment, check=True,
                capture_output=True, timeout=QUERY_TIMEOUT_SECONDS).stdout)
        return None

    def create_volume(self, name: str) -> None:
        subprocess.run([find_binary(), "volume", "create", name, "--size=4M"], check=True,
                       env=self.environment, stdout=subprocess.DEVNULL,
                       timeout=STARTUP_TIMEOUT_SECONDS)

    def is_cluster_healthy(self) -> bool:
        status = self.try_query("status")
        if not status or any(status["slices"][key] for key in UNHEALTHY_SLICE_KEYS):
            return False
        # A node that is drained as slow may stay so for minutes.
        nodes = status["controllers"] + status["pool_nodes"]
        running_nodes = [node for node in nodes if node["state"] != "down"]
        return len(running_nodes) == 2 * self.scenario.storage_count

    def find_start_time(self) -> int | None:
        """Ignores a start time that has passed: the previous run's cluster may still answer."""
        start_times = (int(volume["name"].removeprefix(START_VOLUME_PREFIX))
                       for volume in self.try_query("volume", "list") or []
                       if volume["name"].startswith(START_VOLUME_PREFIX))
        return next((start_time for start_time in start_times if start_time > time.time()), None)

    def wait_for_start_time(self) -> int:
        return int(poll_until(self.find_start_time, "the start time from machine 0"))

    def start_node(self, role: str, name: str, *options: str) -> None:
        with open(self.output_directory / f"{name}.log", "w") as log:
            self.processes[role] = subprocess.Popen(
                [find_binary(), "run", role, "--cluster-file", self.data_directory / "cluster.toml",
                 name, *options], env=self.environment, cwd=self.data_directory, stdout=log,
                stderr=subprocess.STDOUT, process_group=0)
        self.cleanup.callback(self.kill_nodes)

    def kill_nodes(self) -> None:
        for process in self.processes.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        for process in self.processes.values():
            process.wait()

    def drop_packets(self) -> None:
        """Drops the cluster's traffic at this machine's address, so that no peer gets a reset."""
        address = self.topology.get_addresses()[self.index]
        table = f"scale_check_{self.index}"
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; "
            + "".join(f"ip {address_field} {address} th {port_field} "
                      f"{CONTROLLER_PORT}-{ETCD_PEER_PORT} drop; "
                      for port_field in ("sport", "dport")) + "}\n"
            for hook, address_field in (("input", "daddr"), ("output", "saddr")))
        subprocess.run(["nft", "-f", "-"], input=f"table ip {table} {{\n{chains}}}\n", text=True,
                       check=True)
        self.cleanup.callback(lambda: subprocess.run(["nft", "delete", "table", "ip", table]))

    def record_usage(self, start_time: int) -> None:
        """Writes the resource usage during the second half of the measured time."""
        interval_seconds = self.scenario.duration_seconds / 2
        sleep_until(start_time + interval_seconds)
        processes = {role: psutil.Process(process.pid) for role, process in self.processes.items()}
        for process in processes.values():
            process.cpu_percent()  # Starts the interval that the next call reports.
        usage = {"steal_fraction": psutil.cpu_times_percent(interval_seconds).steal / 100}
        for role, process in processes.items():
            if (status := self.processes[role].poll()) is not None:
                raise CommandError(f"`symblock run {role}` exited with status {status}")
            usage[f"{role}_cores"] = process.cpu_percent() / 100
            usage[f"{role}_open_files"] = process.num_fds()
        self.write_result("usage", usage)

    def coordinate_run(self) -> None:
        launch_time = time.time()
        poll_until(self.is_cluster_healthy, "a healthy cluster")
        startup_seconds = time.time() - launch_time
        self.create_volume("log")
        start_time = int(time.time()) + 2 * POLL_INTERVAL_SECONDS + self.scenario.prefill_seconds
        self.create_volume(f"{START_VOLUME_PREFIX}{start_time}")
        self.write_result("run", {"scenario": dataclasses.asdict(self.scenario),
                                  "start_time": start_time, "startup_seconds": startup_seconds})
        samples = []
        for second in range(self.scenario.duration_seconds + 1):
            sleep_until(start_time + second)
            if time.time() < start_time + second + 1 and (status := self.try_query("status")):
                samples.append({"second": time.time() - start_time, "status": status})
        self.write_result("status", samples)
        sleep_until(self.get_end_time(start_time))

    def run_etcd(self) -> None:
        self.start_node("etcd", f"e{self.index}", "--bootstrap")
        if self.index == 0:
            self.coordinate_run()
            return
        start_time = self.wait_for_start_time()
        self.record_usage(start_time)
        sleep_until(self.get_end_time(start_time))

    def run_storage(self, storage_index: int) -> None:
        self.cleanup.callback(self.keys.get_cache_path(storage_index).unlink, missing_ok=True)
        self.start_node("pool", f"p{storage_index}")
        self.start_node("controller", f"c{storage_index}")
        start_time = self.wait_for_start_time()
        power_loss_second = self.scenario.power_loss_second
        if power_loss_second is not None and self.scenario.get_domain_index(storage_index) == 0:
            sleep_until(start_time + power_loss_second)
            self.drop_packets()
            self.write_result("power_loss", {"second": time.time() - start_time,
                                             "nodes": [f"c{storage_index}", f"p{storage_index}"]})
            self.kill_nodes()
        else:
            self.record_usage(start_time)
        sleep_until(self.get_end_time(start_time))

    def run_host(self, part_index: int) -> None:
        start_time = self.wait_for_start_time()
        history_path = self.data_directory / "history"
        with open(self.output_directory / "bench.log", "w") as log:
            bench = subprocess.run(
                [find_binary(), "bench", *self.scenario.workload_options.split(), "--part",
                 str(part_index), str(self.scenario.host_count), f"--start-time={start_time}",
                 f"--duration={self.scenario.duration_seconds}", "--warmup=0",
                 f"--threads={self.scenario.host_thread_count}",
                 "--history", history_path, "--read-back", "--json", "--progress=json",
                 *self.scenario.bench_options.split()],
                env=self.environment, stdout=subprocess.PIPE, stderr=log, text=True,
                timeout=self.get_end_time(start_time) - time.time())
            check = subprocess.run([find_binary(), "bench", "--check-history", history_path],
                                   env=self.environment, stdout=log, stderr=log)
        has_passed = bench.returncode == check.returncode == 0
        self.write_result("bench", {"has_passed": has_passed,
                                    "report": json.loads(bench.stdout or "{}")})
        if not has_passed:
            raise CommandError(f"bench exited with status {bench.returncode} and its history check "
                               f"with {check.returncode}; see {log.name}")
