"""PostgreSQL on ext4 on a symblock volume, attached with the agent, nbdfuse and a loop device."""

import concurrent.futures
import contextlib
import functools
import os
import random
import re
import signal

import pytest

from harness import wait_until
from postgres_check.attachment import attach_volume, mount_file_system
from postgres_check.database import mount_database
from postgres_check.losses import run_loss
from postgres_check.programs import CheckFailure, run_program
from postgres_check.steps import BALANCE_QUERY, DatabaseHost
from volume_data import LONG_DESTAGE_AGE, empty_caches

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="loop devices and mounts need root")

TRANSACTIONS_PER_STEP = 200


def create_database(cluster, policy="write-back"):
    host = DatabaseHost(cluster.config_path, "database", cluster.directory / "database")
    host.create_database(policy)
    return host


def wait_for_transactions(host, database, pgbench):
    """Drops the file system's cached table pages too, so that they are read from the volume."""
    for path in (database.data_directory / "base" / "5").iterdir():
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    host.wait_for_commits(pgbench, TRANSACTIONS_PER_STEP)


def wait_for_rebalance(cluster, name):
    wait_until(lambda: cluster.get_node_status(name)["home_slices"] > 0, f"slices on {name}")
    cluster.wait_for_health()


def inject_faults(cluster, wait_for_progress):
    for name, stop_node in (("controller-1", cluster.destroy_nodes),
                            ("controller-2", cluster.kill_nodes)):
        wait_for_progress()
        stop_node(name)
        cluster.wait_for_state(name, "down")
        wait_for_progress()
        cluster.start_node(name)
        wait_for_rebalance(cluster, name)
    with cluster.pause_node("controller-3"):
        cluster.wait_for_state("controller-3", "down")
        wait_for_progress()
    wait_for_rebalance(cluster, "controller-3")
    wait_for_progress()


def test_pgbench_commits_every_transaction_through_controller_faults(start_cluster):
    cluster = start_cluster(controllers=4)
    host = create_database(cluster)
    with (host.attach_volume() as attachment, host.mount_database(attachment) as database,
          database.run_server()):
        with host.start_pgbench(database) as pgbench:
            inject_faults(cluster,
                          functools.partial(wait_for_transactions, host, database, pgbench))
        row_count = int(database.run_query("SELECT count(*) FROM pgbench_history"))
    report = host.get_log_path("pgbench").read_text()
    assert pgbench.returncode == 0 and "failed transactions: 0 " in report
    assert f"actually processed: {row_count}\n" in report

    empty_caches(cluster)
    assert host.verify_database() == row_count
    server_log = host.get_log_path("postgres").read_text()
    # A shutdown ends a running autovacuum, and a start refuses pg_isready, with a FATAL message.
    assert [line for line in re.findall("(?:WARNING|ERROR|FATAL|PANIC):.*", server_log)
            if not re.search("due to administrator command|system is starting up", line)] == []


def test_commits_survive_the_loss_of_all_caches_and_of_two(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    host = create_database(cluster)
    generator = random.Random(1)
    first, second = (run_loss(cluster, host, count, 2, generator) for count in (3, 2))
    assert first["recovered_volumes"] == second["recovered_volumes"] == ["database"]
    assert 0 < first["verified_transactions"] < second["verified_transactions"]


def test_check_fails_if_flushes_are_answered_from_the_caches(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    host = create_database(cluster, "battery-backed")
    empty_caches(cluster)
    with pytest.raises(CheckFailure, match="transactions are missing|e2fsck|postgres exited"):
        run_loss(cluster, host, 3, 2, random.Random(1))


@contextlib.contextmanager
def mount_data_and_log(cluster, host, data_name, log_name, formats=False):
    """Yields a database whose pg_wal is a link to the second volume, on another host."""
    with contextlib.ExitStack() as stack:
        data, log = attachments = [
            stack.enter_context(attach_volume(cluster.create_host(f"{name}-host", name), name,
                                              host.get_log_path(name)))
            for name in (data_name, log_name)]
        for attachment in attachments:
            if formats:
                run_program("mkfs.ext4", "-q", "-b", 4096, attachment.device_path)
            with mount_file_system(attachment.device_path):
                pass  # Replays the journal.
            run_program("e2fsck", "-fn", attachment.device_path)
        log_directory = stack.enter_context(mount_file_system(log.device_path))
        database = stack.enter_context(
            mount_database(data.device_path, host.get_log_path("postgres")))
        link_path = database.data_directory / "pg_wal"
        if formats:
            database.create_tables()
            run_program("mv", link_path, log_directory)
        link_path.unlink(missing_ok=True)
        link_path.symlink_to(log_directory / "pg_wal")
        run_program("sync", "--file-system", database.data_directory, log_directory)
        yield database


def test_clones_of_a_group_snapshot_have_every_earlier_commit(start_cluster):
    cluster = start_cluster(controllers=4, destage_age=LONG_DESTAGE_AGE, failure_timeout="1min")
    cluster.run_command("volume", "create", "data", "log", "--size", "256M")
    host = DatabaseHost(cluster.config_path, "data", cluster.directory / "database")
    host.directory.mkdir()
    with (mount_data_and_log(cluster, host, "data", "log", formats=True) as database,
          database.run_server(), host.start_pgbench(database) as pgbench,
          concurrent.futures.ThreadPoolExecutor() as executor):
        host.wait_for_commits(pgbench, TRANSACTIONS_PER_STEP)
        committed_ids = host.read_committed_ids()
        # No cut completes while a controller is paused, so the crash is during the command.
        cluster.send_signal("controller-2", signal.SIGSTOP)
        creation = executor.submit(cluster.run_command, "snapshot", "create", "data@now", "log@now")
        wait_until(lambda: cluster.run_query("snapshot", "list"), "the start of the creation")
        assert not creation.done()
        cluster.destroy_nodes("controller-2")
        creation.result()
        host.wait_for_commits(pgbench, TRANSACTIONS_PER_STEP)
    all_ids = host.read_committed_ids()

    for name in ("data", "log"):
        cluster.run_command("volume", "clone", f"{name}@now", f"{name}-clone")
    cluster.run_command("volume", "delete", "data", "--with-snapshots", "--accept-data-loss",
                        "--detach", "--purge")
    with mount_data_and_log(cluster, host, "data-clone", "log-clone") as database:
        with database.run_server():
            stored_ids = set(database.run_query("SELECT id FROM pgbench_history").split())
            assert committed_ids <= stored_ids < all_ids
            assert len(set(database.run_query(BALANCE_QUERY).split("|"))) == 1
            database.run_program("pg_amcheck", "--heapallindexed", "--parent-check")
            with host.start_pgbench(database) as pgbench:
                host.wait_for_commits(pgbench, TRANSACTIONS_PER_STEP)
        database.run_program("pg_checksums", "--check")
    assert "automatic recovery in progress" in host.get_log_path("postgres").read_text()
