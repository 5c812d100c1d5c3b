"""Export names from `symblock volume attach`."""

import contextlib
import errno
import re
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import nbd
import pytest

from harness.disk import Disk
from host_agent import run_agent
from test_data_loss import lose_all_caches
from volume_data import BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, create_filled_volume, open_disk


def get_pinned_name(cluster, *options):
    return cluster.run_command("volume", "attach", "disk", *options).stdout.strip()


def assert_write_denied(disk):
    with pytest.raises(nbd.Error) as error:
        disk.write(b"x" * BLOCK_SIZE)
    assert error.value.errnum == errno.EPERM


def test_pinned_name_reaches_only_its_volume_and_reserves_no_name(cluster):
    cluster.create_volume("disk", MIB)
    name = get_pinned_name(cluster)
    volume_id = cluster.run_query("volume", "show", "disk")["id"]
    assert re.fullmatch(r"disk\.pin-[0-9a-f]{12}~(\d+)\.\d+", name)[1] == str(volume_id)
    assert get_pinned_name(cluster) != name
    disk = open_disk(cluster, name, "controller-1")
    disk.write(b"a" * BLOCK_SIZE)
    cluster.run_command("volume", "rename", "disk", "old")
    cluster.create_volume("disk", MIB)
    cluster.kill_nodes("controller-1")
    disk = open_disk(cluster, name)
    assert disk.read(BLOCK_SIZE) == b"a" * BLOCK_SIZE
    disk.write(b"b" * BLOCK_SIZE)
    assert open_disk(cluster, "old").read(BLOCK_SIZE) == b"b" * BLOCK_SIZE
    assert open_disk(cluster, "disk").read(BLOCK_SIZE) == bytes(BLOCK_SIZE)
    assert cluster.run_command("volume", "attach", "missing", expected_status=1).stdout == ""
    label, numbers = name.split("~")
    for unknown_name in (f"{label}~99.1", f"{label}~1.999999999", f"disk~{numbers}",
                         f"disk.pin-{0:012}~{numbers}", "disk~", ""):
        with pytest.raises(nbd.Error, match="no export"):
            open_disk(cluster, unknown_name)


def test_concurrent_commands_print_different_names(cluster):
    cluster.create_volume("disk", MIB)
    options = [(), ("--config", cluster.create_host("db-1", "disk"))] * 64
    with ThreadPoolExecutor(32) as executor:
        names = set(executor.map(lambda option: get_pinned_name(cluster, *option), options))
    assert len(names) == len(options)


@pytest.mark.parametrize("new_server", ["controller-1", "controller-2"])
def test_first_write_of_a_newer_connection_ends_the_writes_of_older_ones(cluster, new_server):
    cluster.create_volume("disk", MIB)
    name = get_pinned_name(cluster)
    old_disk = open_disk(cluster, name, "controller-1")
    assert not old_disk.handle.can_multi_conn()
    other_disk = open_disk(cluster, get_pinned_name(cluster))
    new_disk = open_disk(cluster, name, new_server)
    new_disk.read(BLOCK_SIZE)
    old_disk.write(b"a" * BLOCK_SIZE)
    new_disk.write(b"b" * BLOCK_SIZE)
    new_disk.handle.shutdown()
    assert_write_denied(old_disk)
    assert old_disk.read(BLOCK_SIZE) == b"b" * BLOCK_SIZE
    other_disk.write(b"c" * BLOCK_SIZE)


@pytest.mark.parametrize("is_old_server_paused, early_size", [
    (False, 0), (False, 100), (True, 0), (True, 100), (True, 28 + 2 * BLOCK_SIZE)])
@pytest.mark.parametrize("offset", [0, MIB - BLOCK_SIZE], ids=["one_extent", "two_extents"])
def test_write_that_a_proxy_delays_replaces_no_later_write(cluster, is_old_server_paused,
                                                           early_size, offset):
    """The old connection stays open. Only early_size bytes of its write precede the newer one."""
    old_write = (struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, offset, 2 * BLOCK_SIZE)
                 + b"a" * 2 * BLOCK_SIZE)
    cluster.create_volume("disk", 2 * MIB)
    name = get_pinned_name(cluster).encode()
    address = urlsplit(cluster.get_node("agent").nbd_uri)
    with (socket.create_connection((address.hostname, address.port), timeout=60) as proxy,
          proxy.makefile("rb") as replies):
        proxy.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        assert len(replies.read(18 + 10)) == 18 + 10  # The greeting and the export.
        with cluster.pause_node("agent") if is_old_server_paused else contextlib.nullcontext():
            proxy.sendall(old_write[:early_size])
            disk = open_disk(cluster, name.decode(), "controller-2")
            disk.write(b"b" * BLOCK_SIZE, offset)
            proxy.sendall(old_write[early_size:])
        with contextlib.suppress(ConnectionError):
            assert replies.read(8)[4:] != bytes(4), "the delayed write has succeeded"
    assert disk.read(2 * BLOCK_SIZE, offset) == b"b" * BLOCK_SIZE + bytes(BLOCK_SIZE)


def test_pinned_name_needs_the_grant_from_before_it(cluster):
    cluster.create_volume("disk", MIB)
    config_path = cluster.create_host("db-1")
    early_name = get_pinned_name(cluster)
    cluster.run_command("volume", "attach", "disk", "--config", config_path, expected_status=1)
    with run_agent(config_path) as get_uri:
        with pytest.raises(nbd.Error, match="policy"):
            Disk(get_uri(early_name))
        cluster.run_command("host", "grant", "db-1", "disk")
        with pytest.raises(nbd.Error, match="policy"):
            Disk(get_uri(early_name))
        disk = Disk(get_uri(get_pinned_name(cluster, "--config", config_path)))
        disk.write(b"a" * BLOCK_SIZE)
        cluster.run_command("host", "fence", "db-1")
        assert cluster.run_query("host", "unfence", "db-1")["marks"] == []
        Disk(get_uri(get_pinned_name(cluster))).write(b"b" * BLOCK_SIZE)


def test_pinned_name_ends_with_an_accepted_loss(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 4 * MIB)
    name = get_pinned_name(cluster)
    disk = open_disk(cluster, name, "controller-1")
    disk.write(b"x" * BLOCK_SIZE)
    lose_all_caches(cluster)
    cluster.run_command("recover", "--all", "--accept-data-loss")
    with pytest.raises(nbd.Error, match="policy"):
        open_disk(cluster, name)
    assert open_disk(cluster, get_pinned_name(cluster)).read(BLOCK_SIZE) != b"x" * BLOCK_SIZE
