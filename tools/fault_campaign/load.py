"""A `symblock bench` process that runs until it is interrupted."""

import dataclasses
import json
import math
import signal
import subprocess
from typing import Any

from harness import Cluster, find_binary, wait_until
from harness.cluster import COMMAND_TIMEOUT_SECONDS

# The load runs until it is interrupted.
MAX_DURATION_SECONDS = 7 * 24 * 3600
# Each thread has one NBD connection per volume.
NBD_VOLUME_COUNT = 100
PREFILL_TIMEOUT_SECONDS = 1800


class LoadExitError(Exception):
    """A load exited before it was stopped."""


@dataclasses.dataclass(frozen=True)
class LoadOptions:
    workload: str
    access: str  # "library" or "agent".
    rate: int
    records_history: bool = True


class Load:
    def __init__(self, cluster: Cluster, name: str, options: LoadOptions,
                 bench_arguments: list[str]) -> None:
        self.cluster = cluster
        self.name = name
        self.options = options
        self.history_path = cluster.directory / f"{name}.history"
        self.progress_path = cluster.directory / "logs" / f"{name}.log"
        self.report_path = cluster.directory / f"{name}.json"
        self.report: dict[str, Any] = {}
        command = [str(find_binary()), "bench", f"--workload={options.workload}",
                   f"--rate={options.rate}", f"--duration={MAX_DURATION_SECONDS}", "--warmup=0",
                   "--read-back", "--json", *bench_arguments]
        if options.records_history:
            command.append(f"--history={self.history_path}")
        if options.access == "agent":
            command += [f"--nbd={cluster.get_node('agent').nbd_uri}",
                        f"--volumes={NBD_VOLUME_COUNT}"]
        with self.report_path.open("w") as report, self.progress_path.open("w") as progress:
            self.process = subprocess.Popen(command, env=cluster.get_environment(), stdout=report,
                                            stderr=progress, start_new_session=True)

    def check_running(self) -> None:
        if self.process.poll() is not None:
            raise LoadExitError(f"{self.name} exited with status {self.process.returncode}; "
                                f"see {self.progress_path}")

    def wait_for_traffic(self) -> None:
        def is_measuring() -> bool:
            self.check_running()
            return "\nmeasure " in self.progress_path.read_text()

        wait_until(is_measuring, f"the prefill of {self.name}", PREFILL_TIMEOUT_SECONDS)

    def interrupt(self) -> None:
        """Ends the traffic. The process then reads all its data back and exits."""
        self.process.send_signal(signal.SIGINT)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def wait_for_report(self) -> int:
        """Returns the exit status."""
        exit_status = self.process.wait(PREFILL_TIMEOUT_SECONDS)
        report = json.loads(self.report_path.read_text() or "{}")
        self.report = {} if "error" in report else report
        return exit_status

    def collect_result(self) -> dict[str, Any]:
        """Waits for the exit and checks the history."""
        exit_status = self.wait_for_report()
        output = self.cluster.run_command(
            "bench", "--check-history", self.history_path, "--json", expected_status=None,
            timeout_seconds=10 * COMMAND_TIMEOUT_SECONDS)
        check = json.loads(output.stdout or "{}")
        if "violations" not in check:
            check = {"operations": 0,
                     "violations": [{"kind": "invalid_history", "message": output.stderr}]}
        fields = ("ops_per_second", "p99_us", "longest_stall_us", "io_errors", "wrong_answers")
        return {"name": self.name, **dataclasses.asdict(self.options), "exit_status": exit_status,
                **{field: self.report.get(field) for field in fields}, **check}

    def get_windows(self, start_ns: int, end_ns: int) -> list[dict[str, Any]]:
        """Returns the report's 1 s windows that overlap an interval of time.monotonic_ns()."""
        if not self.report:
            return []
        origin_ns = self.report["start_monotonic_ns"]
        first, last = (math.floor((time_ns - origin_ns) / 1e9) for time_ns in (start_ns, end_ns))
        return list(self.report["windows"][first:last + 1])
