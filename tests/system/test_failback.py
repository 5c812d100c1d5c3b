"""A failback and its switch overwrite only what the operator has confirmed."""

import os

from harness import wait_until
from test_pool_space import SMALL_POOL, fill_pool
from test_replication import (Link, get_failover_snapshot, link,  # noqa: F401
                              list_snapshot_names, read_export)
from volume_data import (BLOCK_SIZE, MIB, assert_contents, create_filled_volume, open_disk,
                         overwrite_volume)


def fail_over(cluster, snapshot_name, *volume_names):
    cluster.run_command("volume", "rollback", *(f"{name}@{snapshot_name}" for name in volume_names),
                        "--accept-data-loss")


def test_a_switch_overwrites_no_volume_that_is_still_in_service(link):  # noqa: F811
    main, standby = link.source, link.target
    for name in ("archive", "data"):
        create_filled_volume(main, name, MIB)
    link.create_schedule("archive", "data")
    link.send_snapshot("first")
    fail_over(standby, "first", "archive", "data")
    archive = open_disk(standby, "archive")
    archive_data = os.urandom(MIB)
    archive.write(archive_data)
    reverse_link = Link(standby, main)
    reverse_link.create_schedule("data")
    reverse_link.send_snapshot("switch", "--switch", "--detach")
    fail_over(main, "switch", "data")
    standby.run_command("schedule", "delete", "hourly")
    assert "no new snapshot" in link.get_error("--switch", "--volume", "archive", "--volume",
                                               "data")["message"]
    link.create_snapshot("next")
    options = ["--snapshot", "next", "--detach"]

    for option in ("--accept-data-loss", "--switch"):
        error = link.get_error(*options, option)
        assert error["options"] == ["--volume"]
        assert "archive since 'first'; data since 'switch'" in error["message"]
        assert link.get_error(*options, option, "--volume", "data")["options"] == ["--volume"]
    assert link.get_error(*options, "--volume", "other")["code"] == "not_found"
    options += ["--volume", "archive", "--volume", "data"]
    snapshot_names = list_snapshot_names(standby, "archive")
    assert "sources lack: archive;" in link.get_error(*options, "--switch")["message"]
    assert list_snapshot_names(standby, "archive") == snapshot_names
    assert archive.read(MIB) == archive_data

    link.run_round(*options, "--accept-data-loss")
    link.assert_copies("next")
    link.send_snapshot("last")
    [kept] = [row["name"] for row in standby.run_query("snapshot", "list")
              if row["snapshot"].startswith("rollback-")]
    assert_contents(standby, kept, archive_data)


def test_a_failback_without_space_names_the_held_snapshot(start_cluster):
    main, standby = (start_cluster(controllers=2, cache_size="32M", **SMALL_POOL) for _ in range(2))
    create_filled_volume(main, "disk", MIB)
    forward_link = Link(main, standby)
    forward_link.create_schedule("disk")
    forward_link.send_snapshot("first")
    fail_over(standby, "first", "disk")
    main.run_command("schedule", "delete", "hourly")
    for cluster in (main, standby):
        overwrite_volume(cluster, "disk")
    reverse_link = Link(standby, main)
    reverse_link.create_schedule("disk")
    reverse_link.create_snapshot("second")
    fill_pool(main)[0].handle.shutdown()
    for options in (["--accept-data-loss", "--detach"], []):
        error = reverse_link.get_error("--snapshot", "second", *options)
        assert error["code"] == "no_space"
        assert "disk@rollback-" in error["message"]


def test_a_failback_skips_a_snapshot_whose_name_the_target_uses(link):  # noqa: F811
    main, standby = link.source, link.target
    create_filled_volume(main, "disk", MIB)
    link.create_schedule("disk")
    link.send_snapshot("first")
    fail_over(standby, "first", "disk")
    reverse_link = Link(standby, main)
    main.run_command("schedule", "delete", "hourly")
    for name in list_snapshot_names(main, "disk"):
        if name != "first":
            main.run_command("snapshot", "delete", f"disk@{name}")
    reverse_link.create_schedule("disk")
    wait_until(lambda: len(list_snapshot_names(standby, "disk")) == 2, "the schedule's first run")
    name = list_snapshot_names(standby, "disk")[1]
    data = overwrite_volume(main, "disk")
    main.run_command("snapshot", "create", f"disk@{name}")
    assert reverse_link.run_round("--accept-data-loss", "--detach")["snapshot"] == "first"
    assert_contents(main, f"disk@{name}", data)
    reverse_link.send_snapshot("second")


def test_an_interrupted_failover_to_a_former_source_names_its_snapshot(link):  # noqa: F811
    main, standby = link.source, link.target
    create_filled_volume(main, "disk", 4 * MIB)
    link.create_schedule("disk")
    link.send_snapshot("switch")
    fail_over(standby, "switch", "disk")
    overwrite_volume(main, "disk")
    reverse_link = Link(standby, main)
    reverse_link.create_schedule("disk")
    reverse_link.run_round("--snapshot", "switch", "--accept-data-loss", "--detach")
    main.run_command("volume", "set", "disk", "--max-bandwidth", "64K")
    with main.start_command("volume", "rollback", "disk@switch", "--accept-data-loss") as process:
        wait_until(lambda: main.run_query("volume", "show", "disk")["is_rolling_back"],
                   "the failover to begin")
        process.kill()
    assert get_failover_snapshot(main, "disk") == "disk@switch"


def test_a_round_that_has_not_begun_releases_no_snapshot(link):  # noqa: F811
    source = link.source
    create_filled_volume(source, "disk")
    link.create_schedule("disk")
    link.send_snapshot("first")
    overwrite_volume(source, "disk")
    link.create_snapshot("second")
    open_disk(source, "disk").write(os.urandom(BLOCK_SIZE))
    link.create_snapshot("third")
    for name in ("second", "third"):
        with link.run_slow_round("disk", "--once", "--snapshot", name):
            pass
    for name in ("first", "second", "third"):
        assert source.get_error("snapshot", "delete", f"disk@{name}")["code"] == "in_use"
    link.run_round("--snapshot", "third")
    source.run_command("snapshot", "delete", "disk@first", "disk@second")
    assert_contents(link.target, "disk@third", read_export(source, "disk@third"))
