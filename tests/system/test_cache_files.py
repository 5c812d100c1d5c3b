"""The cache files of removed controllers, and cache files that are deleted while in use."""

from pathlib import Path

from harness import wait_until
from volume_data import MIB, assert_contents, create_filled_volume


def test_removing_a_controller_deletes_its_cache_file(start_cluster):
    cluster = start_cluster(controllers=4)
    data = create_filled_volume(cluster, "disk", 8 * MIB)
    cluster.run_command("controller", "drain", "controller-1", "controller-2")
    cluster.kill_nodes("controller-2")
    cluster.wait_for_state("controller-2", "down")
    for name in ("controller-1", "controller-2"):
        cluster.run_command("controller", "remove", name)
        cache_path = Path(cluster.get_node(name).cache_path)
        wait_until(lambda: not cache_path.exists(), f"the deletion of {cache_path}")
    assert_contents(cluster, "disk", data)


def test_a_deleted_cache_file_is_reported_until_the_restart(cluster):
    node = cluster.get_node("controller-2")
    Path(node.cache_path).unlink()
    wait_until(lambda: "cache file was deleted: controller-2" in "".join(
        cluster.get_status()["risks"]), "the risk")
    assert cluster.get_status()["health"] == "degraded"
    assert f"{node.cache_path} was deleted" in Path(node.log_path).read_text()
    cluster.kill_nodes(node.name)
    cluster.start()
    cluster.wait_for_health()
    assert "starts with an empty cache" in Path(node.log_path).read_text()
