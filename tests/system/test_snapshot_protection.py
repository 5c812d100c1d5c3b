"""Neither a retention nor a loss of caches deletes a snapshot that is open or held."""

from harness import wait_until
from library_host import Host
from test_replication import link  # noqa: F401
from test_schedules import list_snapshot_names, wait_for_run
from volume_data import LONG_DESTAGE_AGE, MIB, create_filled_volume


def open_snapshot(cluster, library, name):
    host = Host(library, cluster.config_path, volume_name=name)
    wait_until(lambda: any(row["name"] == name and row["attached_hosts"]
                           for row in cluster.run_query("snapshot", "list")), "the host's report")
    return host


def test_a_schedule_keeps_a_snapshot_that_a_library_has_open(start_cluster, library):
    cluster = start_cluster(destage_age="500ms")
    data = create_filled_volume(cluster, "disk", MIB)
    cluster.run_command("schedule", "create", "often", "disk", "--every", "1s", "--keep", 99)
    wait_for_run(cluster, "often")
    first_name, second_name, *_ = wait_until(
        lambda: len(names := list_snapshot_names(cluster, "disk")) >= 2 and names, "two runs")
    host = open_snapshot(cluster, library, first_name)
    cluster.run_command("schedule", "set", "often", "--keep", 1)
    wait_until(lambda: second_name not in list_snapshot_names(cluster, "disk"), "an expiration")
    assert first_name in list_snapshot_names(cluster, "disk")
    assert host.read(0, MIB) == data
    host.close()
    wait_until(lambda: first_name not in list_snapshot_names(cluster, "disk"), "its expiration")


def test_a_replica_keeps_a_snapshot_that_a_library_has_open(link, library):  # noqa: F811
    data = create_filled_volume(link.source, "disk", MIB)
    link.create_schedule("disk", keep_count=1)
    link.send_snapshot("first")
    host = open_snapshot(link.target, library, "disk@first")
    link.send_snapshot("second")
    assert "disk@first" in list_snapshot_names(link.target, "disk")
    # The report of the host is lost with its controller.
    for name in link.target.get_node_names("controller"):
        link.target.kill_nodes(name)
        link.send_snapshot(f"without-{name}")
        link.target.start_node(name)
        link.target.wait_for_health()
    assert host.read(0, MIB) == data
    host.close()


def test_a_hold_makes_its_snapshot_durable(start_cluster):
    cluster = start_cluster(destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", MIB)
    cluster.run_command("snapshot", "create", "disk@first")
    assert [row["state"] for row in cluster.run_query("snapshot", "list")] == ["cached"]
    cluster.run_command("snapshot", "hold", "disk@first")
    assert [row["state"] for row in cluster.run_query("snapshot", "list")] == ["durable"]
