"""`symblock bench` against a real cluster."""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import find_binary
from harness.bench import run_observed_bench
from harness.disk import Disk
from performance.merge_parts import merge_reports

SHORT_RUN = ("--hosts", 8, "--volumes", 6, "--threads", 2, "--warmup", 0, "--duration", 1)
LOG_WORKLOADS = ("vireo", "vireo-bursty", "log-hot-spot")


def run_bench(cluster, workload, *arguments):
    return cluster.run_query("bench", "--workload", workload, *SHORT_RUN, *arguments)


def test_commits_are_verified_and_reported_apart(cluster):
    options = ("--rate", 500, "--duration", 2, "--read-back")
    report = cluster.run_query("bench", "--workload", "vireo-databases", *SHORT_RUN[:-2], *options,
                               "--set", "commit_logs=2")
    assert (report["io_errors"], report["wrong_answers"]) == (0, 0)
    assert report["commits"]["count"] > 0 and report["commits_per_second"] > 0
    assert report["log_writes"]["count"] == 0
    assert 0 < report["flushes"]["count"] <= 2 * report["volumes"]
    assert report["count"] == sum(report[name]["count"] for name in ("reads", "writes", "flushes"))
    report = run_bench(cluster, "vireo-databases", "--rate", 500, "--set", "commit_logs=0")
    assert report["commits"]["count"] == 0 and report["flushes"]["count"] > 0


def test_workloads_repeat_on_one_cluster_and_leave_other_volumes_alone(cluster):
    cluster.create_volume("bench-0", "1M")
    Disk(cluster.get_volume_uri("bench-0")).write(b"x" * 4096)
    for workload in ("uniform", "narrow-hot-spot", "mixed", *LOG_WORKLOADS):
        report = run_bench(cluster, workload, "--rate", 500)
        assert (report["io_errors"], report["wrong_answers"]) == (0, 0)
        assert report["reads"]["count"] > 0 and report["writes"]["count"] > 0
        assert (report["log_writes"]["count"] > 0) == (workload in LOG_WORKLOADS)
        assert report["p50_us"] <= report["p99_us"] <= report["p999_us"]
        assert report["p999_us"] <= report["longest_stall_us"]
        assert len(report["windows"]) == 1
    assert cluster.get_volume_names() == ["bench-0"]
    assert Disk(cluster.get_volume_uri("bench-0")).read(4096) == b"x" * 4096


def test_rate_changes_at_the_given_time(cluster):
    report = run_bench(cluster, "uniform", "--rate", 100, "--rate-change", 0.25, 2000,
                       "--rate-change", 0.5, 100)
    # 575 requests are expected. 1,500 more would arrive at a constant 2,000 per second.
    assert 200 < report["count"] < 800


@pytest.mark.parametrize("role", [None, "agent", "controller"])
def test_saturation_history_passes_the_checker(cluster, scratch_directory, role):
    history_path = scratch_directory / "history"
    servers = [f"--nbd={node.nbd_uri}" for node in cluster.get_nodes() if node.role == role]
    report = run_bench(cluster, "mixed", "--history", history_path, "--read-back", *servers)
    check = cluster.run_query("bench", "--check-history", history_path)
    assert check["violations"] == []
    assert check["operations"] > report["count"] > 0


@pytest.mark.parametrize("workload", ["mixed", "vireo-durable"])
def test_nvme_history_passes_the_checker_through_a_crash(start_cluster, scratch_directory,
                                                         workload):
    cluster = start_cluster(nvme="true")
    history_path = scratch_directory / "history"
    report = run_observed_bench(
        cluster, ["--workload", workload, *SHORT_RUN[:-2], "--duration", 3, "--read-back",
                  "--history", history_path, "--nvme", "127.0.0.1"],
        lambda window: cluster.kill_nodes("controller-2"))
    # The requests of the broken path fail.
    check = cluster.run_query("bench", "--check-history", history_path, "--allow-errors")
    assert check["violations"] == []
    assert check["operations"] > report["count"] > 0
    assert cluster.run_query("host", "list") == []


@pytest.mark.parametrize("workload", ["mixed", "vireo-durable"])
def test_vhost_user_history_has_no_error_through_crashes(cluster, scratch_directory, workload):
    def crash_nodes(_window):
        cluster.kill_nodes("agent", "controller-2")
        cluster.start_node("agent")

    history_path = scratch_directory / "history"
    report = run_observed_bench(
        cluster, ["--workload", workload, *SHORT_RUN[:-2], "--duration", 3, "--read-back",
                  "--history", history_path,
                  "--vhost-user-dir", cluster.get_node("agent").vhost_user_directory], crash_nodes)
    assert (report["io_errors"], report["wrong_answers"]) == (0, 0)
    check = cluster.run_query("bench", "--check-history", history_path)
    assert check["violations"] == []
    assert check["operations"] > report["count"] > 0


@pytest.mark.parametrize("role", [None, "agent"])
def test_durable_workload_sends_flushes(cluster, role):
    servers = [f"--nbd={node.nbd_uri}" for node in cluster.get_nodes() if node.role == role]
    options = ["--rate", 200, "--set", "data_size=1M", *servers]
    report = run_bench(cluster, "vireo-durable", "--set", "flush_interval=250ms", *options)
    assert (report["io_errors"], report["wrong_answers"]) == (0, 0)
    # Four of each of 7 volumes, less those that fall due after the last request.
    assert 0 < report["flushes"]["count"] <= 28
    assert report["log_writes"]["count"] > 0


def test_verify_detects_a_kept_block_that_was_rolled_back_or_damaged(cluster, scratch_directory):
    state_path = scratch_directory / "state"
    report = run_bench(cluster, "vireo", "--rate", 500, "--keep", state_path)
    verification = cluster.run_query("bench", "--verify", state_path)
    assert verification["verified_bytes"] == report["data_bytes"]

    disk = Disk(cluster.get_volume_uri(report["volume_prefix"] + "-0"))
    block = disk.read(4096)
    for contents, problem in ((bytes(4096), "zeros"), (block[:-1] + bytes([block[-1] ^ 1]),
                                                       "corrupt data")):
        disk.write(contents)
        result = cluster.run_command("bench", "--verify", state_path, "--remove", "--json",
                                     expected_status=1)
        assert json.loads(result.stdout)["wrong_answers"] == 1
        assert problem in result.stderr

    disk.write(block)
    cluster.run_command("bench", "--verify", state_path, "--remove")
    assert cluster.get_volume_names() == []


def test_interrupt_reports_and_deletes_the_volumes(cluster):
    command = [find_binary(), "bench", "--workload=uniform", "--hosts=2", "--rate=100",
               "--warmup=0", "--duration=3600", "--progress=json", "--json"]
    with subprocess.Popen(command, env=cluster.get_environment(), stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if '"phase":"measure"' in line)
        process.send_signal(signal.SIGINT)
        report = json.loads(process.communicate()[0])
    assert process.returncode == 0
    assert 1 <= report["duration_seconds"] < 3600
    assert cluster.get_volume_names() == []


def test_bad_input_is_refused_and_leaves_no_volume(cluster, scratch_directory):
    missing_path = scratch_directory / "missing" / "file"
    for arguments, status, message in (
            (["--rate", "nan"], 2, "nan"),
            (["--rate=5", "--rate-change", "1", "5", "--rate-change", "2", "0"], 2, "expected 1"),
            (["--rate-change", "1", "5"], 2, "requires --rate"),
            (["--threads", "0"], 2, "--threads"),
            (["--set", "write_fraction=2"], 1, "write_fraction = 2"),
            (["--set", "data_size=1T"], 1, "exceed the pool"),
            (["--keep", missing_path], 1, "missing"),
            (["--history", missing_path], 1, "missing"),
            (["--volumes", 1, "--nbd", f"nbd+unix:///?socket={missing_path}"], 1, "cannot open")):
        result = cluster.run_command("bench", "--workload", "uniform", *arguments,
                                     expected_status=status)
        assert message in result.stderr
    assert cluster.get_volume_names() == []


def test_too_many_connections_are_refused(cluster):
    command = ["prlimit", "--nofile=256", find_binary(), "bench", "--workload=uniform"]
    result = subprocess.run(command, env=cluster.get_environment(), capture_output=True, text=True)
    assert result.returncode == 1
    assert "need 1800 connections, but the open-file limit is 256" in result.stderr


def test_parts_share_one_log_and_start_together(cluster, scratch_directory):
    cluster.create_volume("log", "1M")
    start_time = time.time() + 20

    def run_part(index):
        history_path = scratch_directory / f"history-{index}"
        report = run_bench(cluster, "vireo", "--part", index, 2, "--log-volume", "log", "--rate",
                           1000, "--set", "data_size=1M", "--start-time", start_time, "--history",
                           history_path, "--read-back")
        assert cluster.run_query("bench", "--check-history", history_path)["violations"] == []
        return report

    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(run_part, range(2)))
    assert time.time() > start_time
    assert all(report["log_writes"]["count"] > 0 for report in reports)
    merged = merge_reports(reports)
    assert (merged["hosts"], merged["volumes"], merged["wrong_answers"]) == (8, 6, 0)
    assert 700 < merged["count"] < 1300
    assert cluster.get_volume_names() == ["log"]
    log = Disk(cluster.get_volume_uri("log")).read(1 << 20)
    assert all(any(log[offset:offset + 4096]) for offset in range(0, len(log), 4096))


@pytest.mark.parametrize("arguments, message", [
    (("--part", 2, 2), "must be below the count"),
    (("--part", 0, 7), "for 6 parts, not 7"),
    (("--log-volume", "missing"), "not an existing volume"),
    (("--start-time", 1), "after --start-time"),
])
def test_invalid_part_is_refused_and_leaves_no_volumes(cluster, arguments, message):
    command = [find_binary(), "bench", "--workload", "vireo", "--set", "data_size=1M",
               *map(str, SHORT_RUN + arguments)]
    result = subprocess.run(command, env=cluster.get_environment(), capture_output=True, text=True)
    assert result.returncode != 0 and message in result.stderr
    assert cluster.get_volume_names() == []
