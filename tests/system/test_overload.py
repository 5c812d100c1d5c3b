"""A controller's heap stays bounded while hosts submit far more than it can hold."""

import ctypes
import os
import re
import signal
import struct
from pathlib import Path

import pytest

from harness import wait_until
from harness.disk import Disk
from library_host import WRITE_FUA, Host, call_function, open_handle
from native_client import IO_REPLY, IO_REQUEST, NativeClient, encode_frame, get_shard_address
from node_metrics import list_values
from volume_data import LONG_FAILURE_TIMEOUT, MIB, assert_contents

MAX_HEAP_SIZE = 256 * MIB
BULK_WRITE_LIMIT = 64 * MIB
WRITE, NEEDS_RESERVATION = 2, 17


def read_heap_size(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) * 1024


@pytest.mark.parametrize("volume_count, write_size", [(64, MIB), (2, 32 * MIB)])
def test_writes_of_many_hosts_complete_within_the_heap_bound(start_cluster, library, volume_count,
                                                             write_size):
    host_count = 24
    cluster = start_cluster(cache_size="256M", pool_capacity="2G")
    names = ["disk"] + [f"disk-{index}" for index in range(1, volume_count)]
    cluster.run_command("volume", "create", "--size", host_count * write_size, *names)
    processes = [cluster.find_process(name) for name in cluster.get_node_names("controller")]
    hosts = [Host(library, cluster.directory / "client.toml", depth=volume_count)
             for _ in range(host_count)]
    volumes = [[open_handle(library.symblock_open_volume, host.cluster, name.encode())
                for name in names] for host in hosts]
    data = os.urandom(write_size)
    for index, host in enumerate(hosts):
        for volume in volumes[index]:
            call_function(library.symblock_submit_write, host.queue, volume, index * write_size,
                          write_size, data, 0)

    results, heap_sizes, admitted_sizes = [], [], []

    def are_writes_complete():
        heap_sizes.extend(read_heap_size(process) for process in processes)
        admitted_sizes.extend(list_values(cluster, "admitted_bytes"))
        for host in hosts:
            results.extend(result for _, result in host.poll_completions(volume_count, 0))
        return len(results) == host_count * volume_count

    try:
        wait_until(are_writes_complete, "all writes to complete")
    finally:
        for host in hosts:
            host.drain_completions()
    assert set(results) == {0}
    assert max(heap_sizes) <= MAX_HEAP_SIZE
    assert max(admitted_sizes) >= BULK_WRITE_LIMIT * 3 // 4
    for node in cluster.get_nodes():
        assert "evicted" not in Path(node.log_path).read_text(), node.name
    buffer = ctypes.create_string_buffer(write_size)
    for index, host in enumerate(hosts):
        call_function(library.symblock_read, host.queue, volumes[index][-1], index * write_size,
                      write_size, buffer)
        assert buffer.raw == data
        for volume in volumes[index]:
            library.symblock_close_volume(volume)
        host.close()


@pytest.mark.parametrize("policy, flags", [("write-back", WRITE_FUA), ("write-through", 0)])
@pytest.mark.parametrize("host_count, write_size", [(48, MIB), (6, 32 * MIB)])
def test_writes_in_progress_at_a_pool_failure_leave_memory_to_other_volumes(
        start_cluster, library, policy, flags, host_count, write_size):
    cluster = start_cluster(controllers=2, cache_size="512M", pool_nodes=2, pool_capacity="2G",
                            failure_timeout=LONG_FAILURE_TIMEOUT)
    cluster.run_command("balancer", "pause")
    cluster.wait_for_health()
    depth = max(1, 4 * MIB // write_size)
    cluster.create_volume("disk", host_count * depth * write_size, policy)
    cluster.create_volume("other", 32 * MIB)
    other_disk = Disk(cluster.get_volume_uri("other"))
    other_disk.write(bytes(32 * MIB))
    hosts = [Host(library, cluster.directory / "client.toml", depth) for _ in range(host_count)]
    data, results = os.urandom(write_size), []

    def poll_hosts():
        for host in hosts:
            results.extend(result for _, result in host.poll_completions(depth, 0))

    def list_operation_counts():
        return list_values(cluster, "host_operations_total", role="controller")

    def is_memory_full():
        poll_hosts()
        return any((count - initial_count) * write_size >= BULK_WRITE_LIMIT
                   for count, initial_count in zip(list_operation_counts(), initial_counts))

    initial_counts = list_operation_counts()
    cluster.send_signal("pool-1", signal.SIGSTOP)
    for index in range(host_count * depth):
        hosts[index // depth].submit_write_with_flags(index * write_size, data, flags, index)
    try:
        wait_until(is_memory_full, "started writes to fill a shard's memory")
        cluster.kill_nodes("pool-1")
        other_data = os.urandom(32 * MIB)
        for offset in range(0, len(other_data), 2 * MIB):
            cookie = other_disk.submit_write(other_data[offset:offset + 2 * MIB], offset)
            wait_until(lambda: poll_hosts() or other_disk.poll_request(cookie, 0.01),
                       "a write of the other volume")
        assert results == []
    finally:
        cluster.kill_nodes("pool-1")
        cluster.start_node("pool-1")
        wait_until(lambda: poll_hosts() or len(results) == host_count * depth, "all writes")
    assert set(results) == {0}
    for host in hosts:
        host.close()
    assert_contents(cluster, "disk", data * (host_count * depth))
    assert_contents(cluster, "other", other_data)


@pytest.mark.parametrize("length", [32 * MIB, 2**32 - 512])
def test_unfinished_writes_without_a_grant_take_no_memory(cluster, length):
    config_path = cluster.create_host("host")
    header = struct.pack("<6QIB43x", 1, 1, 1, 1, 1, 0, length, WRITE)
    frame = encode_frame(IO_REQUEST, header + bytes(32 * MIB))
    clients = [NativeClient(get_shard_address(cluster), config_path) for _ in range(4)]
    for client in clients:
        client.socket.sendall(frame[:MIB])
        assert struct.unpack_from("<QI", client.receive_frame(IO_REPLY)) == (1, NEEDS_RESERVATION)
    assert max(list_values(cluster, "admitted_bytes")) < MIB
    for client in clients:
        client.socket.close()
