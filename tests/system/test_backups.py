"""The commands of docs/backups.md."""

from volume_data import MIB, assert_contents, create_filled_volume, open_disk, run_tool


def test_a_backup_is_sparse_and_replaces_all_of_a_volume(cluster, scratch_directory):
    data = create_filled_volume(cluster, "disk")[:MIB] + bytes(15 * MIB)
    open_disk(cluster, "disk").trim(15 * MIB, MIB)
    image_path = scratch_directory / "disk.img"
    run_tool("nbdcopy", "--flush", cluster.get_volume_uri("disk"), image_path)
    assert image_path.stat().st_blocks * 512 < 2 * MIB
    create_filled_volume(cluster, "restored")
    run_tool("nbdcopy", "--flush", image_path, cluster.get_volume_uri("restored"))
    assert_contents(cluster, "restored", data)
