"""A replica keeps what protects it: its only copy of lost data, its policy and intact blocks."""

from test_pool_failures import SMALL_POOL, corrupt_block, get_block
from test_replication import (SMALL_CLUSTER, Link, destroy_and_restart_nodes,  # noqa: F401
                              link)
from volume_data import (BLOCK_SIZE, MIB, assert_contents, assert_read_fails, create_filled_volume,
                         empty_caches, open_disk)


def test_a_source_loss_needs_its_option_without_a_common_snapshot(link):  # noqa: F811
    source = link.source
    data = create_filled_volume(source, "disk", 4 * MIB)
    link.create_schedule("disk", keep_count=1)
    link.send_snapshot("first")
    source.wait_for_destage()
    destroy_and_restart_nodes(source, "pool")
    source.run_command("recover", "disk", "--accept-data-loss", "--zero-lost-data")
    source.run_command("schedule", "delete", "hourly")
    source.run_command("snapshot", "delete", "disk@first")
    link.create_schedule("disk", keep_count=1)
    link.create_snapshot("second")
    options = ["--accept-data-loss", "--zero-lost-data"]
    assert link.get_error("--snapshot", "second")["options"] == options
    for option, other_option in (options, options[::-1]):
        assert link.get_error("--snapshot", "second", option)["options"] == [other_option]
    assert_contents(link.target, "disk@first", data)
    link.run_round("--snapshot", "second", *options)
    link.assert_copies("second")


def test_a_replica_becomes_write_through_with_its_source(link):  # noqa: F811
    create_filled_volume(link.source, "disk", MIB)
    link.create_schedule("disk")
    for index, (policy, expected_policy) in enumerate([("battery-backed", "write-back"),
                                                       ("write-through", "write-through"),
                                                       ("write-back", "write-through")]):
        link.source.run_command("volume", "set", "disk", "--policy", policy)
        link.send_snapshot(f"round-{index}")
        assert link.target.run_query("volume", "show", "disk")["policy"] == expected_policy


def test_an_unrepairable_block_of_a_replica_is_sent_again(start_cluster):
    source, target = start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_POOL)
    replication = Link(source, target)
    data = create_filled_volume(source, "disk", 4 * MIB)
    replication.create_schedule("disk")
    replication.send_snapshot("first")
    empty_caches(target)
    target.wait_for_health()
    for pool_name in ("pool-1", "pool-2"):
        corrupt_block(target, pool_name, get_block(data, MIB + BLOCK_SIZE))
    target.run_command("pool", "scrub", expected_status=1)
    assert_read_fails(target, "disk@first", MIB + BLOCK_SIZE)
    open_disk(source, "disk").write(bytes(range(256)) * 16)
    assert replication.send_snapshot("second")["copied_bytes"] == MIB + BLOCK_SIZE
