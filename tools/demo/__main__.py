"""Runs a load with flushes on a temporary cluster through a crash, a snapshot and its clones."""

import concurrent.futures
import contextlib
import dataclasses
import json
import operator
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import Cluster, CommandError, wait_until
from harness.bench import run_observed_bench
from harness.disk import Disk

CONTROLLER_COUNT = 8
SATURATION_SECONDS = 5
CRASH_RUN_SECONDS = 20
CRASH_SECOND = 6
# The offered rate of the crash run, as a fraction of the measured saturation.
LOAD_FRACTION = 0.4
MAX_HOST_COUNT = 600
HOSTS_PER_CORE = 20
VOLUMES_PER_HOST = 5
IMAGE_SIZE = 16 << 20
CLONE_COUNT = 1000
TERMINATION_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)

# A progress line or the report of `symblock bench`.
Measurement = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Crash:
    controller_name: str
    dirty_bytes: int
    recovery_seconds: float
    snapshot_seconds: float


@dataclasses.dataclass(frozen=True)
class Clones:
    creation_seconds: float
    used_bytes: int
    are_contents_correct: bool


def print_line(text: str = "") -> None:
    """One write per line, because two threads print."""
    print(text + "\n", end="", flush=True)


def format_milliseconds(microseconds: int) -> str:
    return f"{microseconds / 1000:.2f} ms"


def print_progress(line: str) -> None:
    if not line.startswith("{"):
        print_line("  " + line.rstrip())
        return
    window = json.loads(line)
    print_line(f"  {window['phase']:<9} {window['elapsed_seconds']:4.0f} s"
               f" {window['ops_per_second']:>10,} ops/s"
               f"   p50 {format_milliseconds(window['p50_us']):>10}"
               f"   p99 {format_milliseconds(window['p99_us']):>10}"
               f"   wrong answers {window['wrong_answers']}")


def run_workload(cluster: Cluster, options: list[str],
                 handle_second: Callable[[Measurement], None] = lambda window: None,
                 ) -> Measurement:
    """Runs `vireo-databases` with options, printing its progress, and returns its report."""
    host_count = min(MAX_HOST_COUNT, HOSTS_PER_CORE * len(os.sched_getaffinity(0)))
    arguments = ["--workload=vireo-databases", f"--hosts={host_count}",
                 f"--volumes={host_count * VOLUMES_PER_HOST}", *options]
    return dict(run_observed_bench(cluster, arguments, handle_second, print_progress))


def measure_command(cluster: Cluster, *arguments: str) -> float:
    start_time = time.monotonic()
    cluster.run_command(*arguments)
    return time.monotonic() - start_time


def fill_image(cluster: Cluster) -> bytes:
    """Writes new random data to the volume `image`, and returns it."""
    data = os.urandom(IMAGE_SIZE)
    Disk(cluster.get_volume_uri("image")).write(data)
    return data


def clone_image(cluster: Cluster, snapshot_data: bytes) -> Clones:
    names = [f"clone-{index}" for index in range(CLONE_COUNT)]
    fill_image(cluster)
    print_line(f"\nOverwrote the volume 'image'. Creating {CLONE_COUNT:,} clones of its snapshot.")
    creation_seconds = measure_command(cluster, "volume", "clone", "image@demo", *names)
    used_bytes = sum(row["used_bytes"] for row in cluster.run_query("volume", "list")
                     if row["parent"])
    print_line(f"  Writing to {names[0]}, and comparing it and {names[-1]} with the snapshot")
    changed, unchanged = (Disk(cluster.get_volume_uri(name)) for name in (names[0], names[-1]))
    sector = os.urandom(512)
    changed.write(sector)
    return Clones(creation_seconds, used_bytes,
                  changed.read(IMAGE_SIZE) == sector + snapshot_data[len(sector):]
                  and unchanged.read(IMAGE_SIZE) == snapshot_data)


def crash_busiest_controller(cluster: Cluster) -> Crash:
    victim = max(cluster.get_status()["controllers"], key=operator.itemgetter("host_ops_total"))
    name = victim["name"]
    print_line(f"  >>> Killing {name}, the busiest, and erasing its cache")
    start_time = time.monotonic()
    cluster.destroy_nodes(name)

    def is_redundant() -> bool:
        status = cluster.get_status()
        states = {node["name"]: node["state"] for node in status["controllers"]}
        return bool(states[name] == "down" and status["health"] == "ok")

    wait_until(is_redundant, "every slice to have two copies again")
    recovery_seconds = time.monotonic() - start_time
    print_line(f"  >>> Every slice has two copies again after {recovery_seconds:.1f} s")
    print_line("  >>> Taking the snapshot image@demo")
    return Crash(name, victim["dirty_bytes"], recovery_seconds,
                 measure_command(cluster, "snapshot", "create", "image@demo"))


def run_through_crash(cluster: Cluster, rate: int) -> tuple[Measurement, Crash]:
    executor = concurrent.futures.ThreadPoolExecutor(1)
    crashes: list[concurrent.futures.Future[Crash]] = []

    def start_crash(window: Measurement) -> None:
        if window["elapsed_seconds"] >= CRASH_SECOND and not crashes:
            crashes.append(executor.submit(crash_busiest_controller, cluster))

    options = [f"--rate={rate}", f"--duration={CRASH_RUN_SECONDS}", "--read-back"]
    with executor:
        return run_workload(cluster, options, start_crash), crashes[0].result()


def print_results(saturation: Measurement, report: Measurement, crash: Crash,
                  clones: Clones) -> None:
    def describe_latency(windows: list[Measurement]) -> str:
        p50, p99 = (max(window[key] for window in windows) for key in ("p50_us", "p99_us"))
        return f"p50 {format_milliseconds(p50)}, p99 {format_milliseconds(p99)} in the worst second"

    windows = report["windows"][:CRASH_RUN_SECONDS]
    balance = report["balance"]["windows"][-1]["host_ops"]
    rows = {
        "Workload": f"{report['hosts']} hosts, {report['volumes']} volumes, 4 KiB, 70% writes, "
                    "with flushes",
        "Throughput": f"{saturation['ops_per_second']:,} ops/s at saturation, "
                      f"{report['ops_per_second']:,} ops/s through the crash",
        "Latency before": describe_latency(windows[:CRASH_SECOND]),
        "Latency 5 s after": describe_latency(windows[CRASH_SECOND + 5:]),
        "Balance": f"the busiest controller ran {balance} times the mean in the last 5 s",
        "Crash": f"{crash.controller_name}, with {crash.dirty_bytes >> 10:,} KiB of dirty data",
        "Longest stall": format_milliseconds(report["longest_stall_us"]),
        "Redundancy": f"restored after {crash.recovery_seconds:.1f} s",
        "Snapshot": f"taken under load in {crash.snapshot_seconds:.2f} s",
        "Clones": f"{CLONE_COUNT:,} in {clones.creation_seconds:.2f} s, using {clones.used_bytes} "
                  f"bytes, with {'correct' if clones.are_contents_correct else 'WRONG'} contents",
        "I/O errors": saturation["io_errors"] + report["io_errors"],
        "Wrong answers": saturation["wrong_answers"] + report["wrong_answers"],
    }
    print_line("\nResults")
    for label, value in rows.items():
        print_line(f"  {label:<18} {value}")


@contextlib.contextmanager
def start_temporary_cluster() -> Iterator[Cluster]:
    """The pool needs a disk, and /tmp may be in memory."""
    with tempfile.TemporaryDirectory(prefix="symblock-demo-", dir="/var/tmp") as directory:
        cluster = Cluster(Path(directory))
        try:
            result = cluster.run_command("up", "--dir", directory, "--detach",
                                         "--controllers", CONTROLLER_COUNT)
            print_line("  " + result.stdout.splitlines()[0])
            yield cluster
        finally:
            for number in TERMINATION_SIGNALS:
                signal.signal(number, signal.SIG_IGN)
            if (cluster.directory / "cluster.toml").exists():
                cluster.run_command("down", "--dir", directory, "--accept-data-loss")


def run_demo() -> bool:
    """Returns whether the clones had the expected contents."""
    print_line(f"Starting a local cluster on {len(os.sched_getaffinity(0))} cores")
    with start_temporary_cluster() as cluster:
        print_line("\nMeasuring saturation. Every read is verified.")
        options = [f"--duration={SATURATION_SECONDS}", "--queue-depth=512"]
        saturation = run_workload(cluster, options)
        rate = round(saturation["ops_per_second"] * LOAD_FRACTION)
        cluster.create_volume("image", IMAGE_SIZE)
        snapshot_data = fill_image(cluster)
        print_line(f"\nOffering {rate:,} ops/s. A controller crashes after {CRASH_SECOND} s.")
        report, crash = run_through_crash(cluster, rate)
        clones = clone_image(cluster, snapshot_data)
        print_results(saturation, report, crash, clones)
        return clones.are_contents_correct


def main() -> int:
    for number in TERMINATION_SIGNALS:
        signal.signal(number, signal.default_int_handler)
    try:
        return 0 if run_demo() else 1
    except KeyboardInterrupt:
        print("\nInterrupted. The cluster has been removed.", file=sys.stderr)
        return 128 + signal.SIGINT
    except (CommandError, TimeoutError) as error:
        print(f"demo: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
