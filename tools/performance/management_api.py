"""Measures the provisioning of hosts and volumes through the API, and the pages of a long list."""

import argparse
import concurrent.futures
import statistics
import tempfile
import time
from pathlib import Path

from harness import Cluster, ClusterOptions
from harness.api import ApiClient

HOST_COUNT = 600
VOLUMES_PER_HOST = 5
LISTED_VOLUME_COUNT = 25000
VOLUME_SIZE = 10 << 30


def provision_hosts(client: ApiClient, host_names: list[str], is_batched: bool) -> None:
    for host_name in host_names:
        client.call_route("POST", "/v1/hosts", {"name": host_name})
        names = [f"{host_name}-disk-{index}" for index in range(VOLUMES_PER_HOST)]
        for batch in [names] if is_batched else [[name] for name in names]:
            client.call_route("POST", "/v1/volumes", {"names": batch, "size_bytes": VOLUME_SIZE})
        client.call_route("POST", f"/v1/hosts/{host_name}/grants", {"volumes": names})


def measure_provisioning(cluster: Cluster, connection_count: int, is_batched: bool) -> float:
    """Returns the duration in seconds."""
    clients = [ApiClient(cluster) for _ in range(connection_count)]
    names = [f"host-{index}" for index in range(HOST_COUNT)]
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(connection_count) as executor:
        for future in [executor.submit(provision_hosts, client, names[index::connection_count],
                                       is_batched) for index, client in enumerate(clients)]:
            future.result()
    duration = time.monotonic() - start_time
    assert len(clients[0].list_items("/v1/grants")) == HOST_COUNT * VOLUMES_PER_HOST
    return duration


def measure_pages(cluster: Cluster) -> list[float]:
    """Returns each page's duration in seconds."""
    client = ApiClient(cluster)
    names = [f"volume-{index}"
             for index in range(HOST_COUNT * VOLUMES_PER_HOST, LISTED_VOLUME_COUNT)]
    client.call_route("POST", "/v1/volumes", {"names": names, "size_bytes": VOLUME_SIZE})
    durations = []
    volume_count = 0
    start_time = time.monotonic()
    for page in client.iterate_pages("/v1/volumes"):
        durations.append(time.monotonic() - start_time)
        volume_count += len(page)
        start_time = time.monotonic()
    assert volume_count == LISTED_VOLUME_COUNT
    return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=1)
    parser.add_argument("--batch", action="store_true", help="one request for a host's volumes")
    ClusterOptions(controllers=8, etcd_members=3, slices=4096).add_arguments(parser)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Cluster(
            Path(directory), ClusterOptions.read_arguments(arguments)) as cluster:
        for description in ("first run", "repetition"):
            duration = measure_provisioning(cluster, arguments.connections, arguments.batch)
            print(f"{description}: {duration:.1f} s", flush=True)
        durations = measure_pages(cluster)
        print(f"{len(durations)} pages: median {statistics.median(durations) * 1000:.0f} ms, "
              f"maximum {max(durations) * 1000:.0f} ms")


if __name__ == "__main__":
    main()
