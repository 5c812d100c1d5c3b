"""A killed process's write, which races with another's and is delayed by 30 ms."""

import ctypes
import multiprocessing
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fault_campaign.delay_line import open_delay_line
from harness import Cluster, ClusterOptions
from library_host import LIBRARY_PATH, Host
from volume_data import BLOCK_SIZE, MIB

TRIAL_COUNT = 20
DELAYED_GROUP_ID = 12345
DELAY_SECONDS = 0.03
OLD_DATA = b"A" * BLOCK_SIZE
SECTOR_SIZE = 512
NEW_SECTOR = b"B" * SECTOR_SIZE


def delay_group(statement):
    """Passes the packets that DELAYED_GROUP_ID sends to the delay line's `statement`."""
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""
        table ip delay {{
            chain output {{
                type filter hook output priority 0
                ct state new meta skgid {DELAYED_GROUP_ID} ct mark set 2
            }}
            chain input {{
                type filter hook input priority 0
                ct mark 2 ct direction original {statement} drop
            }}
        }}\n""")


def write_forever(config_path, started_event):
    os.setgid(DELAYED_GROUP_ID)
    host = Host(ctypes.CDLL(str(LIBRARY_PATH)), config_path)
    while True:
        host.write(0, OLD_DATA)
        started_event.set()


def count_replaced_writes(cluster, racing_offset):
    """The survivor writes at `racing_offset` until it kills the other process."""
    cluster.create_volume("disk", 64 * MIB)
    config_path = cluster.create_host("db-1", "disk")
    cluster.wait_for_health()
    survivor = Host(ctypes.CDLL(str(LIBRARY_PATH)), config_path)
    context = multiprocessing.get_context("spawn")
    lost_count = 0
    for _ in range(TRIAL_COUNT):
        started_event = context.Event()
        process = context.Process(target=write_forever, args=(config_path, started_event),
                                  daemon=True)
        process.start()
        assert started_event.wait(20)
        deadline = time.monotonic() + random.uniform(0.2, 0.4)
        while time.monotonic() < deadline:
            survivor.write(racing_offset, NEW_SECTOR)
        process.kill()
        process.join()
        survivor.write(SECTOR_SIZE, NEW_SECTOR)
        survivor.flush()
        time.sleep(3 * DELAY_SECONDS)
        lost_count += survivor.read(SECTOR_SIZE, SECTOR_SIZE) != NEW_SECTOR
    survivor.close()
    return lost_count


@pytest.mark.skipif(os.geteuid() != 0, reason="the delay line needs root")
@pytest.mark.parametrize("racing_offset", [0, 64 * BLOCK_SIZE])
def test_racing_write_of_a_killed_process_replaces_no_later_write(tmp_path, racing_offset):
    subprocess.run(["unshare", "--net", sys.executable, __file__, tmp_path, str(racing_offset)],
                   env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}, check=True)


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with (open_delay_line(DELAY_SECONDS, DELAY_SECONDS) as delay_statement,
          Cluster(Path(sys.argv[1]), ClusterOptions()) as isolated_cluster):
        delay_group(delay_statement)
        count = count_replaced_writes(isolated_cluster, int(sys.argv[2]))
    assert count == 0, f"{count} of {TRIAL_COUNT} acknowledged writes were replaced"
