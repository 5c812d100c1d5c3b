"""NBD handshakes that the cluster cannot confirm, or refuses."""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import wait_until
from harness.disk import Disk
from host_agent import read_agent_log, run_agent
from library_host import Host, open_handle
from volume_data import BLOCK_SIZE, MIB, run_tool


def test_handshake_waits_for_etcd(cluster):
    cluster.create_volume("disk", MIB)
    command = ("qemu-io", "--format=raw", "--cmd", "read 0 4k", cluster.get_volume_uri("disk"))
    run_tool(*command)
    with ThreadPoolExecutor() as executor:
        with cluster.pause_node("etcd-1"):
            reading = executor.submit(run_tool, *command)
            with pytest.raises(TimeoutError):
                reading.result(timeout=5)
        reading.result()


def test_each_refused_export_is_logged(cluster):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    names = [f"absent-{index}" for index in range(8)]
    with run_agent(config_path) as get_uri:
        for name in names:
            with pytest.raises(nbd.Error):
                Disk(get_uri(name))
        wait_until(lambda: all(name in read_agent_log(config_path) for name in names),
                   "a log line for each name")


def test_agent_with_a_revoked_key_closes_its_connections_and_logs_why(cluster, tmp_path):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    with run_agent(config_path) as get_uri:
        idle_disk = Disk(get_uri("disk"))
        idle_disk.read(BLOCK_SIZE)
        cluster.run_command("host", "rekey", "host", "--output", tmp_path / "new.toml")
        with pytest.raises(nbd.Error):
            Disk(get_uri("disk"))
        wait_until(lambda: "access denied" in read_agent_log(config_path), "the log line")
        with pytest.raises(nbd.Error):
            idle_disk.write(bytes(BLOCK_SIZE))


def test_agent_at_the_session_limit_makes_few_map_versions(cluster, library):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("host", "disk")
    host = Host(library, config_path)
    queues = [open_handle(library.symblock_open_queue, host.cluster, 1) for _ in range(255)]
    with run_agent(config_path, "--threads", "4"):
        wait_until(lambda: "its limit is" in read_agent_log(config_path), "the refusal")
        start_time, first_version = time.monotonic(), cluster.get_status()["map_version"]
        time.sleep(2)
        version_count = cluster.get_status()["map_version"] - first_version
        assert version_count < 20 + (time.monotonic() - start_time)
    cluster.run_command("host", "fence", "host")
    with ThreadPoolExecutor(32) as executor:
        for queue in queues:
            executor.submit(library.symblock_close_queue, queue, None)
    host.close()


def test_connection_uses_a_grant_that_follows_its_info_option(cluster):
    cluster.create_volume("disk", MIB)
    with run_agent(cluster.create_host("host", "disk")) as get_uri:
        handle = nbd.NBD()
        handle.set_opt_mode(True)
        handle.connect_uri(get_uri("disk"))
        handle.opt_info()
        for command in ("revoke", "grant"):
            cluster.run_command("host", command, "host", "disk")
        handle.opt_go()
        handle.pwrite(b"x" * BLOCK_SIZE, 0)
        assert handle.pread(BLOCK_SIZE, 0) == b"x" * BLOCK_SIZE
