"""No command or node uses, replaces or deletes the files of another node or cluster."""

import os
import shutil
from pathlib import Path

import pytest

from volume_data import (LONG_DESTAGE_AGE, MIB, assert_contents, create_filled_volume,
                         overwrite_volume, run_tool)

CACHE_OWNER_OFFSET = 1024


def assert_up_is_refused(cluster, expected):
    result = cluster.run_command("up", "--dir", cluster.directory, "--detach", expected_status=1)
    assert expected in result.stderr


@pytest.mark.parametrize("is_owner_recorded", [True, False])
def test_exchanged_cache_paths_are_refused(start_cluster, is_owner_recorded):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.kill_nodes(*cluster.get_node_names())
    first, second = (node.cache_path for node in cluster.get_nodes("controller"))
    for cache_path in () if is_owner_recorded else (first, second):
        with open(cache_path, "r+b") as cache:
            os.pwrite(cache.fileno(), b"\0", CACHE_OWNER_OFFSET)
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    path.write_text(text.replace(first, "\0").replace(second, first).replace("\0", second))
    assert_up_is_refused(cluster, "belongs to")
    path.write_text(text)
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_changed_cache_path_is_refused_while_the_previous_cache_exists(cluster):
    cluster.kill_nodes("controller-1")
    cache_path = cluster.get_node("controller-1").cache_path
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace(cache_path, cache_path + "-new"))
    try:
        assert_up_is_refused(cluster, "its cache is still at")
    finally:
        Path(cache_path).unlink()
    cluster.start()


def test_a_copy_made_after_an_addition_has_its_own_data(cluster, define_cluster):
    data = create_filled_volume(cluster, "disk", 4 * MIB)
    cluster.run_command("add", "--dir", cluster.directory, "controller")
    cluster.run_command("remove", "--dir", cluster.directory, "controller-4")
    cluster.stop()
    copy = define_cluster()
    run_tool("cp", "--archive", cluster.directory, copy.directory)
    copy.start()
    overwrite_volume(copy, "disk")
    assert_up_is_refused(cluster, "belongs to the cluster in")
    copy.stop()

    path = copy.directory / "cluster.toml"
    path.write_text(path.read_text().replace('data_dir = "', f'data_dir = "{cluster.directory}/'))
    assert_up_is_refused(copy, "belongs to the cluster in")
    cluster.start()
    assert_contents(cluster, "disk", data)


@pytest.mark.parametrize("is_running", [True, False])
def test_down_in_a_copied_directory_changes_nothing(cluster, tmp_path, is_running):
    if not is_running:
        cluster.kill_nodes(*cluster.get_node_names())
    for name in ("cluster.toml", "cluster.key"):
        shutil.copy2(cluster.directory / name, tmp_path)
    for options in ([], ["--accept-data-loss"]):
        result = cluster.run_command("down", "--dir", tmp_path, *options, expected_status=1)
        assert "belongs to the cluster in" in result.stderr
    assert all(Path(node.cache_path).exists() for node in cluster.get_nodes("controller"))
    assert not is_running or not cluster.get_status()["is_stopping"]


@pytest.mark.parametrize("name", ["cluster.key", "client.toml"])
def test_up_replaces_no_file_of_another_cluster(define_cluster, name):
    cluster = define_cluster()
    cluster.directory.mkdir()
    (cluster.directory / name).write_text("other")
    assert_up_is_refused(cluster, f"{name} exists")
    assert (cluster.directory / name).read_text() == "other"
