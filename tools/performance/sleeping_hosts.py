"""Measures the latency of a host that sleeps between requests, from 512 B to 1 MiB.

The host writes a range, sleeps, reads it back and sleeps again, with blocking calls. Unlike
`symblock bench`, it does not run the library while it sleeps. Prints one line of JSON per access
path and sleep time, with the median latencies by size.

Usage: PYTHONPATH=tools python3 -m performance.sleeping_hosts
"""

import contextlib
import ctypes
import random
import statistics
import time

import nbd

from harness import Cluster
from performance.measurement import add_size_arguments, create_parser, print_json, start_cluster
from promise_check.connections import LibraryConnection

VOLUME_NAME = "disk"
VOLUME_SIZE = 256 << 20
MIN_SAMPLE_COUNT = 5


class LibraryDisk:
    """Has the blocking methods of a libnbd handle."""

    def __init__(self, cluster: Cluster) -> None:
        self.connection = LibraryConnection(cluster.config_path, [VOLUME_NAME])

    def transfer_data(self, function_name: str, data: bytearray, offset: int) -> None:
        self.connection.call_function(
            function_name, self.connection.queues[0], self.connection.volumes[VOLUME_NAME],
            ctypes.c_uint64(offset), ctypes.c_uint64(len(data)),
            ctypes.byref(ctypes.c_char.from_buffer(data)))

    def pwrite(self, data: bytearray, offset: int) -> None:
        self.transfer_data("write", data, offset)

    def pread(self, length: int, offset: int) -> bytearray:
        data = bytearray(length)
        self.transfer_data("read", data, offset)
        return data

    def shutdown(self) -> None:
        self.connection.close()


def open_disk(cluster: Cluster, path: str) -> "LibraryDisk | nbd.NBD":
    if path == "library":
        return LibraryDisk(cluster)
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_volume_uri(VOLUME_NAME, cluster.get_node_names(path)[0]))
    return handle


def measure_latency(disk: "LibraryDisk | nbd.NBD", size: int, sleep_seconds: float,
                    duration_seconds: float) -> tuple[int, int]:
    """Returns the median microseconds of a write and of a read."""
    write_seconds: list[float] = []
    read_seconds = []
    data = bytearray(random.randbytes(size))
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time or len(write_seconds) < MIN_SAMPLE_COUNT:
        offset = random.randrange(VOLUME_SIZE // size) * size
        data[:8] = random.randbytes(8)
        time.sleep(sleep_seconds)
        start_time = time.monotonic()
        disk.pwrite(data, offset)
        write_seconds.append(time.monotonic() - start_time)
        time.sleep(sleep_seconds)
        start_time = time.monotonic()
        read_data = disk.pread(size, offset)
        read_seconds.append(time.monotonic() - start_time)
        if read_data != data:
            raise RuntimeError(f"the read of {size} bytes at offset {offset} returned wrong data")
    return (round(1e6 * statistics.median(write_seconds)),
            round(1e6 * statistics.median(read_seconds)))


def main() -> None:
    parser = create_parser(__doc__)
    add_size_arguments(parser)
    parser.add_argument("--sleep-ms", type=float, nargs="+", default=[0, 1, 20])
    parser.add_argument("--duration", type=float, default=2,
                        help="per size and sleep time, in seconds")
    arguments = parser.parse_args()
    with start_cluster(arguments) as cluster, contextlib.ExitStack() as stack:
        cluster.create_volume(VOLUME_NAME, VOLUME_SIZE)
        for path in arguments.paths:
            disk = open_disk(cluster, path)
            stack.callback(disk.shutdown)
            # Opens the connections, and faults in the caches' pages.
            for size in arguments.sizes:
                measure_latency(disk, size, 0, 0.1)
            for sleep_ms in arguments.sleep_ms:
                write_us, read_us = zip(*(
                    measure_latency(disk, size, sleep_ms / 1000, arguments.duration)
                    for size in arguments.sizes))
                print_json({"path": path, "sleep_ms": sleep_ms, "sizes": arguments.sizes,
                            "write_us": write_us, "read_us": read_us})


if __name__ == "__main__":
    main()
