"""Finds the highest rate of fio through the agent at which p99 stays within 1 ms.

Each job sends 4 KiB requests, 70% of them writes, to a prefilled volume of its own. fio is a closed
loop, so the search bisects the queue depth. Prints one line of JSON per trial, and the result.

Usage: PYTHONPATH=tools python3 -m performance.fio_rate
"""

import json
import math
import subprocess
from typing import Any

from harness import Cluster
from performance.measurement import create_parser, print_json, start_cluster

VOLUME_SIZE = "256M"


def run_fio(cluster: Cluster, *options: str) -> Any:
    """Runs one job per volume, and returns their joint report."""
    output_path = cluster.directory / "fio.json"
    jobs = [option for name in cluster.get_volume_names()
            for option in (f"--name={name}", f"--uri={cluster.get_volume_uri(name)}")]
    subprocess.run(["fio", "--output-format=json", f"--output={output_path}", "--ioengine=nbd",
                    "--group_reporting", *options, *jobs], check=True, stdout=subprocess.DEVNULL)
    # The engine's messages precede the report.
    text = output_path.read_text()
    return json.loads(text[text.index("{"):])["jobs"][0]


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--max-depth", type=int, default=128, help="per job")
    parser.add_argument("--trials", type=int, default=6)
    parser.add_argument("--duration", type=int, default=10, help="per trial, in seconds")
    arguments = parser.parse_args()
    low, high = 1, arguments.max_depth
    passed_rates = []
    with start_cluster(arguments) as cluster:
        for index in range(arguments.jobs):
            cluster.create_volume(f"fio-{index}", VOLUME_SIZE)
        run_fio(cluster, "--rw=write", "--bs=1M", "--iodepth=4")
        for _ in range(arguments.trials):
            depth = round(math.sqrt(low * high))
            report = run_fio(cluster, "--rw=randrw", "--rwmixwrite=70", "--bs=4k", "--norandommap",
                             "--randrepeat=0", f"--iodepth={depth}", "--time_based",
                             "--ramp_time=1", f"--runtime={arguments.duration}")
            rate = round(report["read"]["iops"] + report["write"]["iops"])
            percent = sum(report["latency_ms"].values())
            print_json({"depth": depth, "rate": rate, "percent_above_1ms": round(percent, 2)})
            if percent <= 1:
                low = depth
                passed_rates.append(rate)
            else:
                high = depth
    print_json({"highest_rate": max(passed_rates, default=None)})


if __name__ == "__main__":
    main()
