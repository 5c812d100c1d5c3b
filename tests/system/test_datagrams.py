"""Small requests over UDP, between real processes."""

import os
import socket

import pytest

from harness import wait_until
from node_metrics import list_values
from volume_data import BLOCK_SIZE, MIB, open_disk

VOLUME_SIZE = 32 * MIB


def sum_values(cluster, name):
    return sum(list_values(cluster, name))


def get_udp_address(cluster, node_name):
    """A shard receives at its TCP address. It also has an ephemeral port, for its own probes."""
    process = cluster.find_process(node_name)
    (address,) = ({entry.laddr for entry in process.connections("udp")}
                  & {entry.laddr for entry in process.connections("tcp") if not entry.raddr})
    return tuple(address)


def write_and_verify_until(disk, condition, description):
    """Each round uses one block of every extent, and so every controller."""
    def run_round():
        for offset in range(0, VOLUME_SIZE, MIB):
            data = os.urandom(BLOCK_SIZE)
            disk.write(data, offset)
            assert disk.read(BLOCK_SIZE, offset) == data
        return condition()

    wait_until(run_round, description)


@pytest.mark.parametrize("server_name", ["agent", "controller-1"])
def test_nbd_servers_send_datagrams_and_garbage_is_rejected(cluster, server_name):
    address = get_udp_address(cluster, "controller-2")
    sizes = [1, 39, 40, 41, 1472, 4264, 65000]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for size in [0, *sizes]:
            sender.sendto(b"\1" * size, address)
    wait_until(lambda: sum_values(cluster, "rejected_datagrams_total") >= len(sizes),
               "the rejection of each datagram")
    cluster.create_volume("disk", VOLUME_SIZE)
    write_and_verify_until(open_disk(cluster, "disk", server_name),
                           lambda: sum_values(cluster, "datagram_requests_total") >= 100,
                           "requests that arrive as datagrams")


def test_an_occupied_udp_port_leaves_tcp_and_shows_in_the_status(cluster):
    address = get_udp_address(cluster, "controller-2")
    cluster.create_volume("disk", VOLUME_SIZE)
    cluster.kill_nodes("controller-2")
    with socket.socket(type=socket.SOCK_DGRAM) as occupant:
        def try_bind():
            try:
                occupant.bind(address)
            except OSError:
                return False
            return True

        wait_until(try_bind, "the kernel to release the UDP port")
        cluster.start_node("controller-2")
        write_and_verify_until(open_disk(cluster, "disk"),
                               lambda: "UDP is blocked" in str(cluster.get_status()["risks"]),
                               "a report of the blocked port")
    assert sum_values(cluster, "tcp_only_connections") >= 1
