"""Nodes that may still run are not forgotten, and changes use only maps that etcd has confirmed."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import wait_until
from volume_data import LONG_DESTAGE_AGE, MIB, create_filled_volume


def replace_machine(cluster, name):
    cluster.erase_storage(name)
    shutil.rmtree(cluster.directory / name)
    (cluster.directory / f"{name}.id.machine").unlink()
    return cluster.run_command("start", "--dir", cluster.directory, name, expected_status=None)


def test_second_controller_of_a_pair_is_given_up_only_as_powered_off(start_cluster):
    cluster = start_cluster(controllers=4)
    first_name, second_name = cluster.list_partner_pairs()[0]
    with cluster.pause_node("etcd-1"):  # No takeover separates the two crashes.
        cluster.kill_nodes(first_name, second_name)
    for name in (first_name, second_name):
        cluster.wait_for_state(name, "down")
    assert replace_machine(cluster, first_name).returncode == 0
    cluster.wait_for_state(first_name, "up")

    replace_machine(cluster, second_name)
    log_path = cluster.directory / "logs" / f"{second_name}.log"
    wait_until(lambda: "--powered-off" in log_path.read_text(), "the replacement's refusal")
    removal = ("controller", "remove", second_name, "--accept-data-loss")
    assert cluster.get_error(*removal)["options"] == ["--powered-off"]
    assert cluster.get_status()["health"] == "offline"

    cluster.run_command(*removal, "--powered-off")
    assert "--accept-data-loss --powered-off" in cluster.run_command("audit", "list").stdout
    cluster.start_node(second_name)
    cluster.wait_for_health()


def test_controllers_that_keep_only_their_data_directory_rejoin_after_a_reboot(start_cluster):
    cluster = start_cluster(controllers=4)
    names = cluster.list_partner_pairs()[0]
    with cluster.pause_node("etcd-1"):  # No takeover separates the two crashes.
        cluster.kill_nodes(*names)
    for name in names:
        cluster.wait_for_state(name, "down")
    for name in names:
        Path(cluster.get_node(name).cache_path).unlink()
        (cluster.directory / f"{name}.id.machine").unlink()  # As in a new container.
        cluster.start_node(name)
        cluster.wait_for_state(name, "up")


def test_repeated_recover_also_waits_for_every_home(start_cluster):
    cluster = start_cluster(controllers=4, destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", MIB)
    cluster.kill_nodes("etcd-1")
    cluster.destroy_nodes(*cluster.get_node_names("controller"))
    cluster.start()
    recovery = ("recover", "disk", "--accept-data-loss")
    assert "Accepted the loss in disk" in cluster.run_command(*recovery).stdout
    cluster.wait_for_health()
    cluster.run_command(*recovery)

    names = cluster.list_partner_pairs()[0]
    with cluster.pause_node("etcd-1"):  # No takeover separates the two crashes.
        cluster.kill_nodes(*names)
    for name in names:
        cluster.wait_for_state(name, "down")
    assert "no controller completed the request" in cluster.get_error(*recovery)["message"]


def test_attach_resolves_its_name_in_a_confirmed_map(cluster):
    cluster.create_volume("disk", "1M")
    with ThreadPoolExecutor() as executor:
        with cluster.pause_node("etcd-1"):
            attachment = executor.submit(cluster.run_command, "volume", "attach", "disk")
            assert "has not confirmed" in cluster.run_command("volume", "list").stderr
            time.sleep(1)
        assert "has not confirmed" not in attachment.result().stderr
