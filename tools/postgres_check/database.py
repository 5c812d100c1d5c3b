"""A PostgreSQL server that listens only on a Unix socket."""

import contextlib
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from harness import wait_until
from postgres_check.attachment import mount_file_system
from postgres_check.programs import (MAX_QUOTED_OUTPUT_LENGTH, CheckFailure, run_program,
                                     start_program)

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
# Small buffers and frequent checkpoints put table pages on the volume too, not only WAL.
SERVER_OPTIONS = ("--shared_buffers=2MB", "--min_wal_size=4MB", "--max_wal_size=8MB",
                  "--restart_after_crash=off")


class Database:
    def __init__(self, mount_point: Path, socket_directory: Path, log_path: Path) -> None:
        self.data_directory = mount_point / "data"
        self.socket_directory = socket_directory
        self.log_path = log_path
        self.process_options: dict[str, Any] = {
            "user": "postgres", "cwd": socket_directory,
            "env": {"PGHOST": str(socket_directory), "PGDATA": str(self.data_directory)}}

    def run_program(self, name: str, *arguments: object) -> str:
        return run_program(PROGRAM_DIRECTORY / name, *arguments, **self.process_options)

    def run_query(self, query: str) -> str:
        return self.run_program("psql", "--no-align", "--tuples-only", "-c", query)

    def create_data_directory(self, *initdb_options: str) -> None:
        self.data_directory.mkdir()
        shutil.chown(self.data_directory, "postgres")
        self.run_program("initdb", "--data-checksums", "--no-sync", *initdb_options)

    def create_tables(self) -> None:
        """Creates the data directory, and pgbench's tables with an ID for each transaction."""
        self.create_data_directory("--wal-segsize=1")
        with self.run_server():
            self.run_program("pgbench", "--initialize", "--scale=2")
            self.run_query("ALTER TABLE pgbench_history ADD id uuid PRIMARY KEY "
                           "DEFAULT gen_random_uuid(); CREATE EXTENSION amcheck")

    @contextlib.contextmanager
    def start_server(self, options: Sequence[str] = SERVER_OPTIONS) -> Iterator[None]:
        """Ends the server without a checkpoint."""
        def is_ready() -> bool:
            if server.poll() is not None:
                log_tail = self.log_path.read_text(errors="replace")[-MAX_QUOTED_OUTPUT_LENGTH:]
                raise CheckFailure(f"postgres exited with status {server.returncode}:\n{log_tail}")
            return subprocess.run([PROGRAM_DIRECTORY / "pg_isready", "--quiet"],
                                  **self.process_options).returncode == 0

        with self.log_path.open("ab") as log, start_program(
                PROGRAM_DIRECTORY / "postgres", "-k", self.socket_directory, "--listen_addresses=",
                *options, stop_signal=signal.SIGQUIT, stdout=log, stderr=log,
                **self.process_options) as server:
            wait_until(is_ready, "PostgreSQL to accept connections")
            yield

    @contextlib.contextmanager
    def run_server(self) -> Iterator[None]:
        """Ends the server with a checkpoint, unless there is an exception."""
        with self.start_server():
            yield
            self.run_program("pg_ctl", "stop", "--timeout=300")


@contextlib.contextmanager
def mount_database(device_path: Path, log_path: Path) -> Iterator[Database]:
    with (tempfile.TemporaryDirectory(prefix="symblock-postgresql-") as socket_directory,
          mount_file_system(device_path) as mount_point):
        shutil.chown(socket_directory, "postgres")
        yield Database(mount_point, Path(socket_directory), log_path)
