"""PostgreSQL on ext4 on a symblock volume, attached with the agent, nbdfuse and a loop device."""

import contextlib
import os
import re
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import wait_until
from volume_data import TOOL_TIMEOUT_SECONDS, empty_caches, run_tool

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="loop devices and mounts need root")

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
TRANSACTIONS_PER_STEP = 200
# pgbench adds each transaction's delta to one row of each of these four tables.
BALANCE_QUERY = """SELECT (SELECT sum(abalance) FROM pgbench_accounts),
    (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches),
    (SELECT sum(delta) FROM pgbench_history)"""


@contextlib.contextmanager
def attach_volume(uri, directory):
    """Yields the path of a loop device."""
    mount_point = directory / "fuse"
    mount_point.mkdir(exist_ok=True)
    with contextlib.ExitStack() as stack:
        process = subprocess.Popen(["nbdfuse", mount_point / "disk", uri])
        stack.callback(process.kill)
        stack.callback(process.wait, TOOL_TIMEOUT_SECONDS)
        wait_until((mount_point / "disk").exists, "nbdfuse to mount")
        stack.callback(run_tool, "umount", "--lazy", mount_point)
        device = run_tool("losetup", "--find", "--show", "--direct-io=on", mount_point / "disk")
        stack.callback(run_tool, "losetup", "--detach", device.strip())
        yield device.strip()


@contextlib.contextmanager
def mount_file_system(device, mount_point):
    mount_point.mkdir(exist_ok=True)
    run_tool("mount", device, mount_point)
    try:
        yield
    finally:
        # pg_ctl returns before the server's processes have exited.
        wait_until(lambda: subprocess.run(["umount", mount_point]).returncode == 0, "the unmount")


class Database:
    """Listens only on a Unix socket in `directory`, and keeps its data in directory/mount."""

    def __init__(self, directory):
        self.directory = directory
        self.mount_point = directory / "mount"
        self.process_options = {
            "user": "postgres", "cwd": directory,
            "env": {"PGHOST": str(directory), "PGDATA": str(self.mount_point / "data")}}

    def run_program(self, name, *arguments):
        return run_tool(PROGRAM_DIRECTORY / name, *arguments, **self.process_options)

    def run_query(self, query):
        return self.run_program("psql", "--no-align", "--tuples-only", "-c", query).strip()

    def count_transactions(self):
        return int(self.run_query("SELECT count(*) FROM pgbench_history"))

    @contextlib.contextmanager
    def run_server(self):
        # Small buffers and frequent checkpoints put table pages on the volume too, not only WAL.
        self.run_program("pg_ctl", "start", "--timeout", TOOL_TIMEOUT_SECONDS,
                         "--log", self.directory / "server.log", "-o",
                         f"-h '' -k {self.directory} -c shared_buffers=2MB -c max_wal_size=32MB")
        try:
            yield
        finally:
            self.run_program("pg_ctl", "stop", "--timeout", TOOL_TIMEOUT_SECONDS)


class Load:
    """pgbench's TPC-B-like transactions, until finish() is called."""

    def __init__(self, database):
        self.database = database
        self.process = subprocess.Popen(
            [PROGRAM_DIRECTORY / "pgbench", "--client=4", "--rate=400", "--time=3600",
             "--no-vacuum"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            **database.process_options)

    def wait_for_transactions(self):
        """Drops the file system's cached table pages too, so that they are read from the volume."""
        for path in (self.database.mount_point / "data" / "base" / "5").iterdir():
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        expected_count = self.database.count_transactions() + TRANSACTIONS_PER_STEP
        wait_until(lambda: self.process.poll() is not None
                   or self.database.count_transactions() >= expected_count,
                   f"{expected_count} transactions")
        assert self.process.poll() is None, self.process.stdout.read()

    def finish(self):
        """Returns the number of committed transactions. SIGALRM is pgbench's own end of --time."""
        self.process.send_signal(signal.SIGALRM)
        report, _ = self.process.communicate(timeout=TOOL_TIMEOUT_SECONDS)
        print(report)
        assert self.process.returncode == 0 and "failed transactions: 0 " in report, report
        return int(re.search(r"actually processed: (\d+)", report)[1])


def wait_for_rebalance(cluster, name):
    wait_until(lambda: cluster.get_node_status(name)["home_slices"] > 0, f"slices on {name}")
    cluster.wait_for_health()


def inject_faults(cluster, load):
    for name, stop_node in (("controller-1", cluster.destroy_nodes),
                            ("controller-2", cluster.kill_nodes)):
        load.wait_for_transactions()
        stop_node(name)
        cluster.wait_for_state(name, "down")
        load.wait_for_transactions()
        cluster.start_node(name)
        wait_for_rebalance(cluster, name)
    with cluster.pause_node("controller-3"):
        cluster.wait_for_state("controller-3", "down")
        load.wait_for_transactions()
    wait_for_rebalance(cluster, "controller-3")
    load.wait_for_transactions()


@pytest.fixture
def database():
    """Not below tmp_path, which is private to root."""
    with tempfile.TemporaryDirectory(prefix="symblock-postgresql-") as directory:
        run_tool("chown", "postgres", directory)
        yield Database(Path(directory))


def test_pgbench_commits_every_transaction_through_controller_faults(start_cluster, database):
    cluster = start_cluster(controllers=4)
    cluster.create_volume("database", "512M")
    uri = cluster.get_volume_uri("database")
    with attach_volume(uri, database.directory) as device:
        run_tool("mkfs.ext4", "-q", device)
        with mount_file_system(device, database.mount_point):
            run_tool("chown", "postgres", database.mount_point)
            database.run_program("initdb", "--data-checksums")
            with database.run_server():
                database.run_program("pgbench", "--initialize", "--scale=2")
                load = Load(database)
                inject_faults(cluster, load)
                transaction_count = load.finish()

    empty_caches(cluster)
    with attach_volume(uri, database.directory) as device:
        run_tool("e2fsck", "-fn", device)
        with mount_file_system(device, database.mount_point):
            database.run_program("pg_checksums", "--check")
            with database.run_server():
                database.run_program("pg_amcheck", "--install-missing", "--heapallindexed",
                                     "--parent-check")
                assert database.count_transactions() == transaction_count
                assert len(set(database.run_query(BALANCE_QUERY).split("|"))) == 1
    server_log = (database.directory / "server.log").read_text()
    # A shutdown ends a running autovacuum with a FATAL message.
    assert [line for line in re.findall("(?:WARNING|ERROR|FATAL|PANIC):.*", server_log)
            if "due to administrator command" not in line] == []
