"""The steps that run on the database's host. They need only a client file of the cluster."""

import contextlib
import dataclasses
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import find_binary, wait_until
from postgres_check.attachment import Attachment, attach_volume, mount_file_system
from postgres_check.database import PROGRAM_DIRECTORY, Database, mount_database
from postgres_check.programs import CheckFailure, run_program, start_program

VOLUME_SIZE = "512M"
# pgbench adds each transaction's delta to one row of each of these four tables.
BALANCE_QUERY = """SELECT (SELECT sum(abalance) FROM pgbench_accounts),
    (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches),
    (SELECT coalesce(sum(delta), 0) FROM pgbench_history)"""


@dataclasses.dataclass(frozen=True)
class DatabaseHost:
    config_path: Path
    volume_name: str
    # Has the logs. That of pgbench is the record of the committed transactions.
    directory: Path

    def get_log_path(self, program_name: str) -> Path:
        return self.directory / f"{program_name}.log"

    def attach_volume(self) -> contextlib.AbstractContextManager[Attachment]:
        return attach_volume(self.config_path, self.volume_name, self.get_log_path("agent"))

    def mount_database(self, attachment: Attachment) -> contextlib.AbstractContextManager[Database]:
        return mount_database(attachment.device_path, self.get_log_path("postgres"))

    def read_committed_ids(self) -> set[str]:
        log = self.get_log_path("pgbench").read_text(errors="replace")
        return set(re.findall(r"NOTICE: +committed ([-0-9a-f]{36})\n", log))

    def sync_committed_ids(self) -> None:
        with self.get_log_path("pgbench").open("rb") as log:
            os.fsync(log)

    def create_database(self, policy: str) -> None:
        """Fails if the volume exists, so that it never formats one with data."""
        run_program(find_binary(), "--config", self.config_path, "volume", "create",
                    self.volume_name, "--size", VOLUME_SIZE, "--policy", policy)
        self.directory.mkdir(parents=True)
        self.get_log_path("pgbench").touch()
        run_program("sync", self.directory, self.directory.parent)
        with self.attach_volume() as attachment:
            run_program("mkfs.ext4", "-q", "-b", 4096, attachment.device_path)
            with self.mount_database(attachment) as database:
                database.create_tables()

    @contextlib.contextmanager
    def start_pgbench(self, database: Database) -> Iterator[subprocess.Popen[bytes]]:
        """SIGALRM is pgbench's own end of --time."""
        script_path = shutil.copy(Path(__file__).with_name("transaction.sql"),
                                  database.socket_directory)
        with self.get_log_path("pgbench").open("ab") as log, start_program(
                PROGRAM_DIRECTORY / "pgbench", "--client=4", "--rate=400", "--time=86400",
                "--no-vacuum", "--file", script_path, stop_signal=signal.SIGALRM, stdout=log,
                stderr=log, **database.process_options) as process:
            yield process

    def wait_for_commits(self, pgbench: subprocess.Popen[bytes], commit_count: int) -> None:
        expected_count = len(self.read_committed_ids()) + commit_count
        wait_until(lambda: pgbench.poll() is not None
                   or len(self.read_committed_ids()) >= expected_count,
                   f"{expected_count} committed transactions")
        if pgbench.returncode is not None:
            raise CheckFailure(f"pgbench exited with status {pgbench.returncode}; see "
                               f"{self.get_log_path('pgbench')}")

    @contextlib.contextmanager
    def run_load(self) -> Iterator[subprocess.Popen[bytes]]:
        """Yields pgbench once it commits. Ends as a power loss of the host does."""
        with (self.attach_volume() as attachment, self.mount_database(attachment) as database,
              database.start_server(), self.start_pgbench(database) as pgbench):
            try:
                self.wait_for_commits(pgbench, 1)
                yield pgbench
            finally:
                attachment.disconnect()
                pgbench.kill()

    def verify_database(self) -> int:
        """Repairs nothing. Returns the number of transactions whose commit pgbench has seen."""
        with self.attach_volume() as attachment:
            with mount_file_system(attachment.device_path):
                pass  # Replays the journal.
            run_program("e2fsck", "-fn", attachment.device_path)
            with self.mount_database(attachment) as database:
                with database.run_server():
                    transaction_count = self.verify_transactions(database)
                    database.run_program("pg_amcheck", "--heapallindexed", "--parent-check")
                database.run_program("pg_checksums", "--check")
        return transaction_count

    def verify_transactions(self, database: Database) -> int:
        committed_ids = self.read_committed_ids()
        stored_ids = database.run_query("SELECT id FROM pgbench_history").split()
        if missing_ids := committed_ids.difference(stored_ids):
            raise CheckFailure(f"{len(missing_ids)} of {len(committed_ids)} committed transactions "
                               f"are missing, such as {min(missing_ids)}")
        if len(set(sums := database.run_query(BALANCE_QUERY).split("|"))) != 1:
            raise CheckFailure(f"the sums of pgbench's four tables differ: {', '.join(sums)}")
        return len(committed_ids)
