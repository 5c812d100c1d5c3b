"""The cost of the first writes after an agent's restart."""

import nbd

from host_agent import run_agent
from volume_data import BLOCK_SIZE, MIB

VOLUME_COUNT = 64


def connect_and_write(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.pwrite(bytes(BLOCK_SIZE), 0)
    return handle


def test_a_restarted_agent_needs_no_session_change_per_volume(cluster):
    names = [f"disk-{index}" for index in range(VOLUME_COUNT)]
    cluster.run_command("volume", "create", *names, "--size", MIB)
    config_path = cluster.create_host("host", *names)
    handles, version_counts = [], []
    for _ in range(2):
        first_version = cluster.get_status()["map_version"]
        with run_agent(config_path, "--threads", "1") as get_uri:
            handles += [connect_and_write(get_uri(name)) for name in names]
            version_counts.append(cluster.get_status()["map_version"] - first_version)
    # A reconnection takes one version for its attachment, and a fence a second.
    assert version_counts[1] < 1.5 * VOLUME_COUNT
