"""What the commands and the logs tell an administrator about volumes, hosts and sessions."""

import contextlib
import errno
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness import wait_until
from library_host import Host, expect_error
from node_metrics import list_values
from volume_data import (BLOCK_SIZE, LONG_FAILURE_TIMEOUT, MIB, create_filled_volume, empty_caches,
                         open_disk, overwrite_volume)


def find_risk(status, text):
    return next((risk for risk in status["risks"] if text in risk), "")


def wait_for_attachment(cluster, volume_name):
    wait_until(lambda: cluster.run_query("volume", "show", volume_name)["attached_hosts"],
               f"a host's report of {volume_name}")


def test_volumes_and_hosts_show_their_grants_and_attachments(cluster, library):
    cluster.create_volume("disk", MIB)
    writer_path = cluster.create_host("writer", "disk")
    cluster.create_host("reader")
    cluster.run_command("host", "grant", "reader", "disk", "--read-only")
    with contextlib.closing(Host(library, writer_path)):
        wait_for_attachment(cluster, "disk")
        assert cluster.run_query("host", "show", "writer")["attached_volumes"] == ["disk"]
        volume = cluster.run_query("volume", "show", "disk")
        assert cluster.run_query("volume", "list") == [volume]
        assert (volume["read_write_hosts"], volume["read_only_hosts"],
                volume["attached_hosts"]) == (["writer"], ["reader"], ["writer"])
    assert cluster.run_query("host", "show", "reader")["read_only_volumes"] == ["disk"]
    # A host learns nothing of the others.
    assert "reader" not in cluster.run_command("volume", "list", "--config", writer_path).stdout
    cluster.run_command("host", "show", "reader", "--config", writer_path, expected_status=1)


def test_a_deletion_names_the_hosts_and_every_change_is_logged(cluster, library):
    cluster.run_command("volume", "create", "disk", "other", "--size", "1M")
    with contextlib.closing(Host(library, cluster.create_host("web", "disk"))):
        wait_for_attachment(cluster, "disk")
        message = cluster.run_command("volume", "delete", "disk", expected_status=1).stderr
        assert "attached by web" in message
    assert "granted to web" in cluster.run_command("volume", "delete", "disk").stderr
    disk = open_disk(cluster, "other")
    disk.write(b"x" * BLOCK_SIZE)
    wait_for_attachment(cluster, "other")
    message = cluster.run_command("volume", "delete", "other", "--accept-data-loss",
                                  "--detach").stderr
    assert "attached by agent" in message
    cluster.run_command("volume", "create", "a\naudit: b", "--size", "1M", expected_status=1)

    lines = [line.split("audit: ", 1)[1] for node in cluster.get_nodes("controller")
             for line in Path(node.log_path).read_text().splitlines() if "audit: " in line]
    assert {(line.split(", from ")[0], line.endswith("done")) for line in lines} == {
        ('volume create "disk" "other" --size 1MiB --policy write-back', True),
        ('host create "web"', True), ('host grant "web" "disk"', True),
        ('volume delete "disk"', True),
        ('volume delete "other" --accept-data-loss --detach', True),
        (r'volume create "a\naudit: b" --size 1MiB --policy write-back', False)}


def test_used_and_provisioned_bytes(start_cluster):
    def wait_for_used_bytes(**expected):
        wait_until(lambda: expected == {volume["name"]: volume["used_bytes"] for volume in
                                        cluster.run_query("volume", "list")}, str(expected))

    cluster = start_cluster(destage_age="100ms", etcd_members=3)
    create_filled_volume(cluster, "disk", 16 * MIB)
    assert cluster.get_status()["risks"] == []
    cluster.create_volume("large", "1T")
    status = cluster.get_status()
    assert (status["health"], status["provisioned_bytes"]) == ("ok", (1 << 40) + 16 * MIB)
    assert status["risks"] == []
    assert status["overcommitment"] == status["provisioned_bytes"] / status["usable_bytes"]
    assert "overcommitted" in cluster.run_command("status").stdout
    wait_for_used_bytes(disk=16 * MIB, large=0)
    overwrite_volume(cluster, "disk")
    open_disk(cluster, "disk").trim(5 * MIB, BLOCK_SIZE)
    open_disk(cluster, "large").write(b"x" * 512)
    wait_for_used_bytes(disk=11 * MIB, large=BLOCK_SIZE)
    empty_caches(cluster)
    wait_for_used_bytes(disk=11 * MIB, large=BLOCK_SIZE)


def test_health_is_not_ok_while_requests_wait(start_cluster):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)
    create_filled_volume(cluster, "disk", policy="write-through")
    disk = open_disk(cluster, "disk")
    disk.write(b"x" * BLOCK_SIZE)
    with ThreadPoolExecutor() as executor:
        try:
            cluster.kill_nodes("pool-1", "pool-2")
            write = executor.submit(disk.write, b"x" * disk.size)
            risk = wait_until(lambda: find_risk(cluster.get_status(), "have waited"), "the risk")
            assert "controller-" in risk and sum(list_values(cluster, "stalled_requests")) > 0
        finally:
            cluster.start()
        write.result()
    cluster.wait_for_health()


def test_health_is_not_ok_while_writes_fail(start_cluster):
    cluster = start_cluster(pool_nodes=2, pool_capacity="64M")
    cluster.create_volume("disk", 128 * MIB, "write-through")
    disk = open_disk(cluster, "disk")

    def get_health_after_failure():
        with pytest.raises(nbd.Error) as raised:
            for offset in range(0, disk.size, MIB):
                disk.write(b"x" * MIB, offset)
        assert raised.value.errnum == errno.ENOSPC
        status = cluster.get_status()
        return find_risk(status, "lack of pool space") and status["health"]

    assert wait_until(get_health_after_failure, "the risk") == "degraded"
    cluster.run_command("volume", "delete", "disk", "--accept-data-loss", "--detach")
    cluster.wait_for_health()


def test_status_shows_the_fullest_pool_nodes(start_cluster):
    cluster = start_cluster(pool_nodes=6, pool_capacity="64M")
    cluster.create_volume("disk", 128 * MIB, "write-through")
    offset = next(offset for offset in range(0, 128 * MIB, MIB)
                  if "pool-6" in cluster.locate_offset("disk", offset)["pool_nodes"])
    open_disk(cluster, "disk").write(b"x" * MIB, offset)
    wait_until(lambda: "\npool-6 " in cluster.run_command("status").stdout, "the row of pool-6")


def test_risks_name_every_node(start_cluster):
    cluster = start_cluster(controllers=4)
    cluster.kill_nodes("etcd-1")
    names = cluster.get_node_names("controller") + cluster.get_node_names("pool")
    wait_until(lambda: all(name in find_risk(cluster.get_status(), "No takeover")
                           for name in names), "a risk that names all nodes")


def test_top_and_the_metrics_show_bandwidth_and_latency_per_volume(cluster):
    arguments = ["fio", "--thread", "--ioengine=nbd", "--rw=randread", "--time_based",
                 "--runtime=600"]
    for name, size, rate in [("bulk", "1M", 10), ("first", "4k", 100), ("second", "4k", 100)]:
        cluster.create_volume(name, "16M")
        arguments += [f"--name={name}", f"--uri={cluster.get_volume_uri(name)}", f"--bs={size}",
                      f"--rate_iops={rate}"]

    def is_bulk_volume_at(index, *options):
        rows = cluster.run_query("top", *options)["volumes"]
        return (len(rows) == 3 and rows[index]["name"] == "bulk" and
                all(row["latency_microseconds"] for row in rows))

    with subprocess.Popen(arguments, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: is_bulk_volume_at(0), "the bulk volume to be first")
            wait_until(lambda: is_bulk_volume_at(2, "--sort", "ops"), "the bulk volume to be last")
            wait_until(lambda: sum(list_values(cluster, "volume_latency_seconds", '"bulk"')) > 0,
                       "the volume's metric")
        finally:
            process.kill()


def test_sessions_are_closed_by_owner(cluster, library):
    def list_owners():
        return {row["owner"] for row in cluster.run_query("session", "list")}

    cluster.create_volume("disk", MIB)
    wait_until(lambda: len(list_owners()) == 4, "the sessions of the NBD servers")
    server_owners = list_owners()
    with contextlib.closing(Host(library, cluster.config_path)) as host:
        [owner] = list_owners() - server_owners
        cluster.run_command("session", "close", owner, "missing", expected_status=1)
        host.write(0, bytes(BLOCK_SIZE))
        pattern = owner.split("/")[0] + "/*"
        assert cluster.run_query("session", "close", pattern)["closed_session_count"] == 1
        assert list_owners() == server_owners
        with expect_error(errno.ESHUTDOWN, ""):
            host.write(0, bytes(BLOCK_SIZE))
