"""The old name of a volume that was renamed while it was attached."""

import nbd
import pytest

from harness import wait_until
from volume_data import BLOCK_SIZE, MIB, open_disk


def test_client_reconnects_by_its_old_name_before_its_server_notices_the_interruption(cluster):
    cluster.create_volume("disk", MIB)
    half_open_disk = open_disk(cluster, "disk", "controller-1")
    half_open_disk.write(b"x" * BLOCK_SIZE)
    cluster.run_command("volume", "rename", "disk", "renamed")
    disk = open_disk(cluster, "disk", "controller-2")
    assert disk.read(BLOCK_SIZE) == b"x" * BLOCK_SIZE
    disk.handle.shutdown()
    half_open_disk.handle.shutdown()
    # A server closes the socket before the map has recorded the disconnection.
    wait_until(lambda: not cluster.run_query("volume", "show", "renamed")["attached_hosts"],
               "both attachments to be erased")
    with pytest.raises(nbd.Error):
        open_disk(cluster, "disk", "controller-2")
