"""The cache space that FUA writes take on their mirrors."""

import nbd

from volume_data import BLOCK_SIZE, LONG_DESTAGE_AGE, MIB, open_disk, set_dirty_mark

WRITE_TIMEOUT_SECONDS = 10


def test_stored_fua_blocks_leave_the_caches_to_plain_writes(start_cluster):
    cluster = start_cluster(pool_nodes=2, slices=64, destage_age=LONG_DESTAGE_AGE)
    cluster.create_volume("disk", 512 * MIB)
    set_dirty_mark(cluster, "disk")
    disk = open_disk(cluster, "disk")
    for extent in range(300):
        disk.write(bytes(BLOCK_SIZE), extent * MIB)
    for extent in range(300, 400):
        disk.handle.pwrite(bytes(MIB), extent * MIB, nbd.CMD_FLAG_FUA)
    cluster.kill_nodes("pool-2")
    cluster.wait_for_state("pool-2", "down")
    for extent in range(400, 450):
        assert disk.poll_request(disk.submit_write(bytes(MIB), extent * MIB), WRITE_TIMEOUT_SECONDS)
