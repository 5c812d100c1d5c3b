"""Shutdowns that cannot destage, followed by a power-off."""

import shutil
import signal
import socket
import time
import tomllib
from pathlib import Path

import pytest

from harness import wait_until
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, assert_contents, assert_read_fails,
                         create_filled_volume, overwrite_volume, set_dirty_mark)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(destage_age=LONG_DESTAGE_AGE)


def list_images(cluster):
    return sorted(cluster.directory.glob("*/cache-image"))


def shut_down_without_handover(cluster):
    """Sends two signals to each controller, kills the other nodes, and erases the caches."""
    controllers = cluster.get_nodes("controller")
    for node in controllers:
        cluster.send_signal(node.name, signal.SIGTERM)
    for node in controllers:
        wait_until(lambda: "shutting down" in Path(node.log_path).read_text(), "the shutdown")
    cluster.terminate_nodes(*(node.name for node in controllers))
    cut_power(cluster)


def create_images(cluster):
    data = create_filled_volume(cluster, "disk")
    cluster.kill_nodes(*cluster.get_node_names("pool"), "etcd-1")
    shut_down_without_handover(cluster)
    return data


@pytest.mark.parametrize("killed_names", [("pool-1", "pool-2", "pool-3"), ("etcd-1", "pool-1")])
def test_dirty_data_survives_a_shutdown_that_cannot_destage(cluster, killed_names):
    data = create_filled_volume(cluster, "disk")
    cluster.kill_nodes(*killed_names)
    shut_down_without_handover(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)
    wait_until(lambda: not list_images(cluster), "the images' deletion")
    assert_contents(cluster, "disk", overwrite_volume(cluster, "disk"))


def test_a_complete_handover_saves_no_image(cluster):
    create_filled_volume(cluster, "disk")
    cluster.terminate_nodes("controller-2")
    assert list_images(cluster) == []


def test_down_destages_the_images(cluster):
    data = create_images(cluster)
    cluster.stop()
    assert list_images(cluster) == []
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_damaged_image_stops_the_start_and_is_kept(cluster):
    data = create_images(cluster)
    path = list_images(cluster)[0]
    image = path.read_bytes()
    for contents, expected in [(image[:-1], "cannot be read"),
                               (image[:40] + b"\xff" + image[41:], "ranges is damaged"),
                               (image[:8] + b"\x63" + image[9:], "format version 99")]:
        path.write_bytes(contents)
        result = cluster.run_command("up", "--dir", cluster.directory, "--detach",
                                     expected_status=1)
        assert expected in result.stderr
        assert path.read_bytes() == contents
    # The failed starts have kept the other controllers' caches, which have every write.
    path.unlink()
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_a_damaged_block_of_an_image_is_repaired_from_the_other_copy(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_images(cluster)
    for index, path in enumerate(list_images(cluster)):
        image = bytearray(path.read_bytes())
        image[image.index(data[index * BLOCK_SIZE:(index + 1) * BLOCK_SIZE])] ^= 1
        path.write_bytes(image)
    cluster.start()
    assert_contents(cluster, "disk", data)


def cut_power(cluster):
    cluster.kill_nodes(*cluster.get_node_names())
    for node in cluster.get_nodes("controller"):
        Path(node.cache_path).unlink(missing_ok=True)


def test_the_images_outlast_a_start_without_an_admission(cluster):
    data = create_images(cluster)
    for name in cluster.get_node_names("controller"):
        cluster.start_node(name)
    cut_power(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_outdated_images_return_no_old_data(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    create_images(cluster)
    images = {path: path.read_bytes() for path in list_images(cluster)}
    cluster.start()
    set_dirty_mark(cluster, "disk")
    overwrite_volume(cluster, "disk")
    cut_power(cluster)
    for path, image in images.items():
        path.write_bytes(image)
    cluster.start()
    assert_read_fails(cluster, "disk")


def test_the_images_outlast_a_start_without_their_data_directories(start_cluster, tmp_path):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_images(cluster)
    names = cluster.get_node_names("controller")
    for name in names:
        (cluster.directory / name).rename(tmp_path / name)
    cluster.run_command("up", "--dir", cluster.directory, "--detach", expected_status=None)
    cluster.destroy_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.directory / name, ignore_errors=True)
        (tmp_path / name).rename(cluster.directory / name)
    cluster.start()
    assert_contents(cluster, "disk", data)


def cut_power_after_admission(cluster):
    cluster.start_node("etcd-1")
    for node in cluster.get_nodes("controller"):
        Path(node.log_path).unlink()
        cluster.start_node(node.name)
        wait_until(lambda: "is admitted" in Path(node.log_path).read_text(), "the admission")
    cut_power(cluster)


def test_the_images_outlast_an_admission_without_the_pool(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_images(cluster)
    cut_power_after_admission(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)


def crash_controllers(cluster, kills_guards):
    names = cluster.get_node_names("controller")
    cluster.kill_nodes("etcd-1", *cluster.get_node_names("pool"))
    for name in names if kills_guards else []:
        [guard] = cluster.find_process(name).children()
        guard.kill()
    cluster.kill_nodes(*names)


def save_images_without_admission(cluster):
    names = cluster.get_node_names("controller")
    for name in names:
        cluster.start_node(name)
    cluster.terminate_nodes(*names)
    cut_power(cluster)


@pytest.mark.parametrize("kills_guards", [False, True])
def test_the_images_of_crashed_controllers_outlast_two_power_failures(start_cluster, kills_guards):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    crash_controllers(cluster, kills_guards)
    save_images_without_admission(cluster)
    cut_power_after_admission(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_an_image_does_not_make_an_old_cache_trusted(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk")
    paths = [Path(node.cache_path) for node in cluster.get_nodes("controller")]
    copies = {path: path.read_bytes() for path in paths}
    overwrite_volume(cluster, "disk")
    crash_controllers(cluster, kills_guards=False)
    for path, contents in copies.items():
        path.write_bytes(contents)
    save_images_without_admission(cluster)
    cluster.start()
    assert_read_fails(cluster, "disk")


def test_a_controller_that_exits_with_an_error_saves_its_image(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_filled_volume(cluster, "disk")
    cluster.kill_nodes(*cluster.get_node_names())
    path = cluster.directory / "cluster.toml"
    for entry in tomllib.loads(path.read_text())["controller"]:
        with socket.create_server(("127.0.0.1", entry["port"])):
            cluster.run_command("run", "controller", "--cluster-file", path, entry["name"],
                                expected_status=1)
    cut_power(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)


def test_an_image_outlasts_an_admission_while_its_partner_is_listed_as_up(start_cluster):
    cluster = start_cluster(controllers=2, destage_age=LONG_DESTAGE_AGE)
    data = create_images(cluster)
    (cluster.directory / "controller-2" / "cache-image").unlink()
    (cluster.directory / "controller-2.id").unlink()
    log_path = Path(cluster.get_node("controller-1").log_path)
    log_path.unlink()
    cluster.start_node("etcd-1")
    cluster.start_node("controller-1")
    wait_until(lambda: "is admitted" in log_path.read_text(), "the admission")
    time.sleep(1)  # An image that is no longer needed is deleted within 50 ms.
    cut_power(cluster)
    cluster.start()
    assert_contents(cluster, "disk", data)
