"""Measures the saturation rate of each front end, per core of the processes that serve it.

NBD and vhost-user-blk go through an agent with one thread. NBD and NVMe/TCP go directly to the
controllers. Prints one line of JSON for each. Unknown options go to `symblock bench`.

Usage: PYTHONPATH=tools python3 -m performance.front_ends --controllers 4 --threads 2
"""

import argparse
import time
from collections.abc import Sequence
from typing import Any

import psutil

from harness import Cluster, wait_until
from performance.measurement import create_parser, print_json, run_bench, start_cluster


def measure_front_end(cluster: Cluster, options: Sequence[object], duration: int,
                      process_ids: Sequence[int]) -> dict[str, Any]:
    samples = []

    def sample_cpu() -> None:
        cpu_seconds = sum(sum(psutil.Process(process_id).cpu_times()[:2])
                          for process_id in process_ids)
        samples.append((time.monotonic(), cpu_seconds))

    report = run_bench(cluster, [f"--duration={duration}", *options],
                       {1: sample_cpu, duration - 1: sample_cpu})
    (first_time, first_cpu_seconds), (last_time, last_cpu_seconds) = samples
    cores = (last_cpu_seconds - first_cpu_seconds) / (last_time - first_time)
    return {"ops_per_second": report["ops_per_second"], "cores": round(cores, 2),
            "ops_per_core_second": round(report["ops_per_second"] / cores)}


def measure_front_ends(cluster: Cluster, arguments: argparse.Namespace,
                       bench_options: list[str]) -> None:
    options = ["--workload=uniform", "--volumes=32", f"--threads={arguments.threads}",
               "--queue-depth=128", "--set=data_size=128M", *bench_options]
    socket_path, vhost_directory = cluster.directory / "nbd.sock", cluster.directory / "vhost-disks"
    controllers = cluster.get_nodes("controller")
    controller_ids = [node.pid for node in controllers]
    agent = cluster.start_command("run", "agent", f"--config={cluster.config_path}",
                                  f"--socket={socket_path}", f"--vhost-user-dir={vhost_directory}")
    cases = {"agent-nbd": (["--nbd", f"nbd+unix:///?socket={socket_path}"], [agent.pid]),
             "agent-vhost-user": (["--vhost-user-dir", str(vhost_directory)], [agent.pid]),
             "controller-nbd": (["--nbd", *(node.nbd_uri for node in controllers)], controller_ids),
             "controller-nvme": (["--nvme", "127.0.0.1"], controller_ids)}
    try:
        wait_until(socket_path.exists, str(socket_path))
        for name, (path_options, process_ids) in cases.items():
            print_json({"case": name, **measure_front_end(cluster, [*path_options, *options],
                                                          arguments.duration, process_ids)})
    finally:
        agent.terminate()
        agent.wait()


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--duration", type=int, default=5, help="per front end, in seconds")
    arguments, bench_options = parser.parse_known_args()
    if arguments.duration < 3:
        parser.error(f"--duration {arguments.duration}: expected at least 3")
    with start_cluster(arguments, nvme="true") as cluster:
        measure_front_ends(cluster, arguments, bench_options)


if __name__ == "__main__":
    main()
