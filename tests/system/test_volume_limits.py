"""Rate limits of volumes, through every front end and through a controller's crash."""

import math
import os
import time

import pytest

from harness import wait_until
from harness.bench import run_observed_bench
from harness.disk import Disk
from host_agent import run_agent
from library_host import Host
from node_metrics import list_values
from nvme_host import Path
from test_nvme_fence import create_nvme_host
from volume_data import BLOCK_SIZE, MIB, open_disk

MAX_IOPS = 200
QUEUE_DEPTH = 16
CRASH_SECONDS = (3, 5, 7)
# Takes ten minutes at one request per second.
BACKLOG_COUNT = 600
MAX_THREAD_MEMORY_SIZE = 512 * MIB


def get_limits(cluster, name):
    volume = cluster.run_query("volume", "show", name)
    return [volume[key] for key in ("max_iops", "max_bandwidth_bytes", "burst_seconds", "weight")]


def test_set_changes_only_the_named_settings_or_nothing(cluster):
    for name in ("first", "second"):
        cluster.create_volume(name, MIB)
    assert get_limits(cluster, "first") == [None, None, 0, 100]
    cluster.run_command("volume", "set", "first", "second", "--max-iops", 500,
                        "--max-bandwidth", "10M", "--burst", "1500ms", "--weight", 7)
    cluster.run_command("volume", "set", "second", "--max-iops", "none",
                        "--policy", "write-through")
    for options in ([], ["--max-iops=-1"], ["--max-iops=1.5"], ["--max-iops=100000001"],
                    ["--max-iops="], ["--weight=0"], ["--weight=10001"], ["--burst=5"]):
        cluster.run_command("volume", "set", "first", *options, expected_status=2)
    for options in (["--max-bandwidth=100"], ["--burst=2h"], ["missing", "--max-iops=1"]):
        cluster.get_error("volume", "set", "first", *options, "--policy=write-through")
    assert get_limits(cluster, "first") == [500, 10 * MIB, 1.5, 7]
    assert get_limits(cluster, "second") == [None, 10 * MIB, 1.5, 7]
    assert [volume["policy"] for volume in cluster.run_query("volume", "list")] == [
        "write-back", "write-through"]


@pytest.mark.parametrize("front_end", ["library", "nbd", "nvme", "vhost"])
def test_limit_holds_for_all_hosts_while_controllers_crash(start_cluster, front_end):
    """One of the controllers serves the tokens. A slow machine only lowers the rate."""
    cluster = start_cluster(nvme="true")
    agent = cluster.get_node("agent")
    front_end_options = {"library": [], "nbd": ["--nbd", agent.nbd_uri],
                         "nvme": ["--nvme", "127.0.0.1"],
                         "vhost": ["--vhost-user-dir", agent.vhost_user_directory]}[front_end]
    controller_names = cluster.get_node_names("controller")
    rates = []
    unlimited_window_count = 2

    def handle_second(window):
        nonlocal unlimited_window_count
        rates.append(window["ops_per_second"])
        if len(rates) == 1:
            start_time = time.monotonic()
            cluster.run_command("volume", "set", *cluster.get_volume_names(),
                                "--max-iops", MAX_IOPS)
            unlimited_window_count += math.ceil(time.monotonic() - start_time)
        elif len(rates) in CRASH_SECONDS:
            name = controller_names.pop()
            cluster.wait_for_health()
            cluster.kill_nodes(name)
            cluster.start_node(name)

    report = run_observed_bench(
        cluster, ["--workload=uniform", "--hosts=4", "--volumes=1", "--threads=1", "--warmup=0",
                  "--set=data_size=16M", f"--queue-depth={QUEUE_DEPTH}", "--duration=9",
                  *front_end_options], handle_second)
    # Unlike Linux, the load generator fails the commands that a crashed NVMe path had in flight.
    max_error_count = len(CRASH_SECONDS) * QUEUE_DEPTH if front_end == "nvme" else 0
    assert report["io_errors"] <= max_error_count
    limited_rates = rates[unlimited_window_count:]
    assert 0 < sum(limited_rates) <= 1.1 * MAX_IOPS * len(limited_rates)


def test_throttled_volume_is_reported_and_delays_nothing_else(start_cluster, library):
    cluster = start_cluster(nvme="true")
    namespace_id = create_nvme_host(cluster)
    cluster.create_volume("other", MIB)
    cluster.run_command("volume", "set", "disk", "--max-iops", 1)
    data = os.urandom(BLOCK_SIZE)
    disk, other_disk = open_disk(cluster, "disk"), open_disk(cluster, "other")
    cookies = [disk.submit_write(data, 0) for _ in range(BACKLOG_COUNT)]
    host = Host(library, cluster.config_path, BACKLOG_COUNT)
    for index in range(BACKLOG_COUNT):
        host.submit_write(0, data, index)
    path = Path(cluster, "controller-1")
    for _ in range(QUEUE_DEPTH):
        path.send_read(namespace_id, BLOCK_SIZE)
    for _ in range(BACKLOG_COUNT):
        other_disk.write(data)
    path.close()
    host.close()

    wait_until(lambda: cluster.run_query("volume", "show", "disk")["throttled_percent"],
               "a throttled volume")
    assert not cluster.run_query("volume", "show", "other")["throttled_percent"]
    wait_until(lambda: any(row["name"] == "disk" and row["throttled_percent"]
                           for row in cluster.run_query("top")["volumes"]), "its row in top")
    wait_until(lambda: any(list_values(cluster, "volume_throttled_ratio", 'volume="disk"')),
               "its metric")
    assert not disk.poll_request(cookies[-1], 0)
    cluster.run_command("volume", "set", "disk", "--max-iops", "none")
    for cookie in cookies:
        disk.wait_for_request(cookie)
    assert disk.read(BLOCK_SIZE) == data


@pytest.mark.parametrize("other_limit", ["none", pytest.param("1G", marks=pytest.mark.xfail(
    reason="a throttled request keeps its buffer", strict=True, raises=pytest.fail.Exception))])
def test_large_throttled_reads_delay_no_other_volume(cluster, other_limit):
    names = [f"disk-{index}" for index in range(MAX_THREAD_MEMORY_SIZE // (32 * MIB))]
    cluster.run_command("volume", "create", "other", *names, "--size", 32 * MIB)
    cluster.run_command("volume", "set", *names, "--max-bandwidth", "64K")
    cluster.run_command("volume", "set", "other", "--max-bandwidth", other_limit)
    # The limit is per thread.
    with run_agent(cluster.create_host("host", "other", *names), "--threads", "1") as get_uri:
        disks = [Disk(get_uri(name)) for name in names]
        # A volume's first read is granted at once, and the next one waits for minutes.
        for disk in disks:
            disk.wait_for_request(disk.submit_read(16 * MIB, 0)[0])
        for disk in disks:
            disk.submit_read(32 * MIB, 0)
        other_disk = Disk(get_uri("other"))
        # The first of these reads may overtake the throttled ones.
        for _ in range(1000):
            if not other_disk.poll_request(other_disk.submit_read(MIB, 0)[0], 5):
                pytest.fail("a read of the volume that is not throttled waits")
