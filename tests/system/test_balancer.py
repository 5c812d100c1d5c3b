"""Load balancing and its commands. The tests wait for outcomes, and assert no speed."""

import os
import pty
import subprocess

import pytest

from fault_campaign.load import LoadOptions
from harness import wait_until
from harness.cluster import find_binary
from node_metrics import list_values
from verified_load import LOAD_FAILURE_TIMEOUT, run_verified_loads
from volume_data import LONG_DESTAGE_AGE, assert_contents, create_filled_volume

WINDOW_OPERATION_COUNT = 4000
MAX_RATIO = 1.25


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(controllers=4, failure_timeout=LOAD_FAILURE_TIMEOUT)
    cluster.wait_for_health()
    return cluster


def run_hot_spot(cluster, hot_spot_size="1M"):
    return run_verified_loads(
        cluster, [LoadOptions("narrow-hot-spot", "library", 1500)],
        ["--threads=1", "--hosts=4", "--volumes=256", "--set=hot_spot_fraction=0.6",
         f'--set=hot_spot_size="{hot_spot_size}"', '--set=hot_spot_jump_interval="0s"'])


def get_balancer(cluster):
    return cluster.run_query("balancer", "status")


def read_counters(cluster, key):
    return {node["name"]: node[key] for node in cluster.get_status()["controllers"]
            if node["state"] == "up"}


def measure_ratio(cluster):
    """Returns the busiest controller's host operations over the mean, in the next window."""
    initial_counts = read_counters(cluster, "host_ops_total")

    def list_increases():
        increases = [count - initial_counts.get(name, count)
                     for name, count in read_counters(cluster, "host_ops_total").items()]
        return sum(increases) >= WINDOW_OPERATION_COUNT and increases

    increases = wait_until(list_increases, f"{WINDOW_OPERATION_COUNT} operations")
    return max(increases) * len(increases) / sum(increases)


def wait_for_balance(cluster):
    wait_until(lambda: measure_ratio(cluster) <= MAX_RATIO, f"a ratio of at most {MAX_RATIO}")


def test_hot_spot_is_split_spread_and_merged_again(cluster):
    cluster.run_command("balancer", "pause")
    with run_hot_spot(cluster):
        # A volume's writes go through to the pool until its dirty mark is set.
        wait_until(lambda: all(volume["dirty_mark"] == "set"
                               for volume in cluster.run_query("volume", "list")),
                   "every volume's dirty mark")
        assert measure_ratio(cluster) > 2
        initial_write_throughs = read_counters(cluster, "write_through_records_total")
        balancer = get_balancer(cluster)
        assert (balancer["state"], balancer["slice_count"]) == ("paused", 128)
        cluster.run_command("balancer", "resume")
        wait_for_balance(cluster)
        balancer = get_balancer(cluster)
        assert balancer["slice_count"] > 128
        assert balancer["splits_total"] > 0 and balancer["moves_total"] > 0
        assert any("times the mean" in decision["reason"] for decision in balancer["recent"])
        assert "REASON" in cluster.run_command("balancer", "status").stdout
    wait_until(lambda: get_balancer(cluster)["slice_count"] == 128, "the pieces to merge")
    assert read_counters(cluster, "write_through_records_total") == initial_write_throughs


def test_pause_and_balancing_survive_the_balancers_controller(cluster):
    name = wait_until(lambda: get_balancer(cluster)["controller"], "the balancer's first round")
    cluster.run_command("balancer", "pause")
    with run_hot_spot(cluster):
        cluster.kill_nodes(name)
        wait_until(lambda: get_balancer(cluster)["controller"] not in (None, name), "a successor")
        assert get_balancer(cluster)["state"] == "paused"
        cluster.run_command("balancer", "resume")
        wait_for_balance(cluster)


def test_top_and_status_name_a_hot_block(cluster):
    with run_hot_spot(cluster, "4K"):
        [block] = wait_until(lambda: get_balancer(cluster)["hot_blocks"], "a hot block")
        assert block["volume"].endswith("-hot-spot") and block["offset"] == 0
        wait_until(lambda: any(f"offset 0 of volume {block['volume']}" in risk
                               for risk in cluster.get_status()["risks"]), "the risk in status")
        cluster.run_command("balancer", "pause")

        def is_hot_block_first():
            top = cluster.run_query("top")
            home = cluster.locate_offset(block["volume"], 0)["home"]
            return (top["hosts"] and top["slices"] and top["volumes"][0]["name"] == block["volume"]
                    and top["controllers"][0]["name"] == top["slices"][0]["home"] == home)

        wait_until(is_hot_block_first, "top to list the hot block's volume, slice and home first")
        assert block["volume"] in cluster.run_command("top").stdout


def test_flushes_are_no_load_on_a_block_and_reach_every_controller(cluster):
    def has_spread_flushes():
        assert get_balancer(cluster)["hot_blocks"] == []
        flush_counts = list_values(cluster, "flushes_total", 'node="controller-')
        assert len(flush_counts) == 4
        return min(flush_counts) >= 3000

    # Two thirds of the requests are flushes, and the others are uniform.
    with run_verified_loads(
            cluster, [LoadOptions("uniform", "library", 500)],
            ["--threads=1", "--hosts=1", "--volumes=1", '--set=flush_interval="1ms"']):
        wait_until(has_spread_flushes, "3,000 flushes at each controller")
        assert cluster.run_query("top")["volumes"], "the balancer has no samples"


def test_top_refreshes_on_a_terminal(cluster):
    reader, terminal = pty.openpty()
    process = subprocess.Popen([find_binary(), "top"], env=cluster.get_environment(),
                               stdout=terminal)
    os.close(terminal)
    try:
        output = b""
        while output.count(b"CONTROLLER") < 2:
            output += os.read(reader, 4096)
    finally:
        process.kill()
        process.wait()
        os.close(reader)
    assert b"controller-4" in output


def test_slice_move_keeps_dirty_data(start_cluster):
    cluster = start_cluster(controllers=4, shards=2, destage_age=LONG_DESTAGE_AGE,
                            failure_timeout=LOAD_FAILURE_TIMEOUT)
    cluster.wait_for_health()
    cluster.run_command("balancer", "pause")
    wait_until(lambda: not get_balancer(cluster)["moving_slice_count"], "the end of all moves")
    data = create_filled_volume(cluster, "disk")
    source = cluster.locate_offset("disk", 0)
    key = source["first_key"]
    swapped = cluster.run_query("slice", "move", key, source["mirrors"][0])
    assert (swapped["home"], swapped["mirrors"]) == (source["mirrors"][0], [source["home"]])
    home, mirror = sorted(set(cluster.get_node_names("controller"))
                          - {source["home"], *source["mirrors"]})
    for shard in (0, 1):
        moved = cluster.run_query("slice", "move", key, home, "--shard", shard, "--mirror", mirror)
        assert (moved["home"], moved["home_shard"], moved["mirrors"]) == (home, shard, [mirror])
    cluster.destroy_nodes(home)
    assert_contents(cluster, "disk", data)


def test_slice_move_refuses_invalid_arguments(cluster):
    key = "0" * 16
    for arguments, status, message in (
            (["12", "controller-1"], 2, "key '12' is not 16 hexadecimal digits"),
            ([key, "pool-1"], 1, "controller 'pool-1' does not exist"),
            ([key, "controller-1", "--shard", 7], 1, "has no shard 7"),
            ([key, "controller-1", "--mirror", "controller-1"], 1, "failure domain")):
        result = cluster.run_command("slice", "move", *arguments, expected_status=status)
        assert message in result.stderr
