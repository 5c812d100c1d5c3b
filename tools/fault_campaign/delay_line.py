"""Delays IP packets in user space, because not every kernel has netem."""

import contextlib
import fcntl
import heapq
import os
import random
import select
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MAX_PACKET_SIZE = 65535
# The packet mark of a delayed copy, which must not be delayed again.
DELAYED_MARK = 1
POLL_SECONDS = 0.05


@contextlib.contextmanager
def open_delay_line(min_seconds: float, max_seconds: float) -> Iterator[str]:
    """Yields an nftables statement that delivers a copy of a packet after a random delay.

    The delay is log-uniform. Copies that are still waiting at the exit are delivered then.
    """
    stop = threading.Event()
    with (open("/dev/net/tun", "r+b", buffering=0) as device,
          socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as output,
          ThreadPoolExecutor(1) as executor):
        request = fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay%d", IFF_TUN_NO_PI))
        name = request[:16].partition(b"\0")[0].decode()
        subprocess.run(["ip", "link", "set", name, "up", "mtu", str(MAX_PACKET_SIZE),
                        "txqueuelen", "10000"], check=True)
        output.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, DELAYED_MARK)
        relay = executor.submit(relay_packets, device.fileno(), output, min_seconds, max_seconds,
                                stop)
        try:
            yield f'meta mark != {DELAYED_MARK} dup to 192.0.2.1 device "{name}"'
        finally:
            stop.set()
            relay.result()


def relay_packets(device: int, output: socket.socket, min_seconds: float, max_seconds: float,
                  stop: threading.Event) -> None:
    waiting_packets: list[tuple[float, bytes]] = []
    while waiting_packets or not stop.is_set():
        timeout = waiting_packets[0][0] - time.monotonic() if waiting_packets else POLL_SECONDS
        if waiting_packets and (timeout <= 0 or stop.is_set()):
            packet = heapq.heappop(waiting_packets)[1]
            output.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))
        elif select.select([device], [], [], min(timeout, POLL_SECONDS))[0]:
            packet = os.read(device, MAX_PACKET_SIZE)
            # The kernel also sends IPv6 solicitations on a new device.
            if packet[0] >> 4 == 4:
                delay = min_seconds * (max_seconds / min_seconds) ** random.random()
                heapq.heappush(waiting_packets, (time.monotonic() + delay, packet))
