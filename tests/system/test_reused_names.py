"""A command changes only the object that its sender has selected."""

from volume_data import MIB


def list_deleted_ids(cluster):
    return [row["id"] for row in cluster.run_query("volume", "list", "--deleted")]


def test_purge_of_a_shared_name_needs_an_id_or_all(cluster):
    for _ in range(3):
        cluster.create_volume("disk", MIB)
        cluster.run_command("volume", "delete", "disk", "--accept-data-loss", "--detach")
    ids = list_deleted_ids(cluster)
    assert cluster.get_error("volume", "purge", "disk")["options"] == ["--all"]
    assert cluster.get_error("volume", "purge", "disk", "--id", 99)["code"] == "not_found"
    cluster.run_command("volume", "purge", "disk", "--id", ids[1])
    assert list_deleted_ids(cluster) == [ids[0], ids[2]]
    cluster.run_command("volume", "purge", "disk", "--all")
    assert list_deleted_ids(cluster) == []
