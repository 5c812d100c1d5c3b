"""PostgreSQL on ext4 on a symblock volume, attached with the agent, nbdfuse and a loop device."""

import contextlib
import functools
import os
import random
import re

import pytest

from harness import wait_until
from postgres_check.losses import run_loss
from postgres_check.programs import CheckFailure
from postgres_check.steps import DatabaseHost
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
