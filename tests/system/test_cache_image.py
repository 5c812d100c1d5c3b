"""Shutdowns that cannot destage, followed by a power-off."""

import signal
from pathlib import Path

import pytest

from harness import wait_until
from volume_data import LONG_DESTAGE_AGE, assert_contents, create_filled_volume, overwrite_volume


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
    cluster.kill_nodes(*cluster.get_node_names())
    for node in controllers:
        Path(node.cache_path).unlink()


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
    assert list_images(cluster) == []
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
    for contents, expected in [(image[:-1], "is damaged"),
                               (image[:-1] + bytes([image[-1] ^ 1]), "is damaged"),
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
