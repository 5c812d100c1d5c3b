"""The cache files of removed controllers, and cache files that other programs change."""

from pathlib import Path

import pytest

from harness import wait_until
from volume_data import LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume, run_tool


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


@pytest.mark.parametrize("command", ['chmod 600 "$0"', 'touch "$0"',
                                     'cp "$0" "$0.copy" && mv "$0.copy" "$0"'])
def test_the_only_cache_stays_trusted_if_its_contents_are_final(start_cluster, command):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.kill_nodes("controller-1", "controller-2")
    cluster.erase_storage("controller-2")
    cache_path = cluster.get_node("controller-1").cache_path
    run_tool("flock", cache_path, "sh", "-c", command, cache_path)
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("is_on_tmpfs, size", [(False, 64 * MIB), (False, 2 * MIB),
                                               (True, 2 * MIB), (True, 1024)])
def test_a_foreign_file_at_cache_path_is_unchanged(start_cluster, tmp_path, is_on_tmpfs, size):
    cluster = start_cluster(cache_size="64M")
    cache_path = path = Path(cluster.get_node("controller-1").cache_path)
    cluster.kill_nodes("controller-1")
    cache_path.unlink()
    if not is_on_tmpfs:
        path = tmp_path / "disk.img"
        config_path = cluster.directory / "cluster.toml"
        config_path.write_text(config_path.read_text().replace(str(cache_path), str(path)))
    # Like an image of ext4, it starts with zeros.
    contents = b"data".rjust(size, b"\0")
    path.write_bytes(contents)
    cluster.run_command("run", "controller", "--cluster-file", cluster.directory / "cluster.toml",
                        "controller-1", expected_status=1)
    assert path.read_bytes() == contents
