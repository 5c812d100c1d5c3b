"""Pool space that evicted controllers had reserved."""

import os

from volume_data import BLOCK_SIZE, MIB, open_disk, set_dirty_mark


def test_restarts_beside_an_offline_slice_leave_space_for_the_other_slices(start_cluster):
    cluster = start_cluster(controllers=5, pool_nodes=2, pool_capacity="256M")
    cluster.create_volume("disk", 256 * MIB)
    set_dirty_mark(cluster, "disk")
    disk = open_disk(cluster, "disk")
    disk.write(bytes(BLOCK_SIZE))
    killed_names = cluster.list_partner_pairs()[0]
    cluster.kill_nodes(*killed_names)
    cluster.wait_for_health("offline")
    for name in sorted(set(cluster.get_node_names("controller")) - set(killed_names)) * 2:
        cluster.terminate_nodes(name)
        cluster.start_node(name)
        cluster.wait_for_state(name, "up")
    offsets = [offset for offset in range(0, 128 * MIB, MIB)
               if cluster.locate_offset("disk", offset)["home"]]
    data = os.urandom(MIB)
    for offset in offsets:
        disk.write(data, offset)
    assert disk.read(MIB, offsets[-1]) == data
