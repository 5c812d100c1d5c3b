"""Exit statuses, error messages and the queries about nodes."""

import json

import pytest

from volume_data import assert_contents, create_filled_volume, overwrite_volume


@pytest.mark.parametrize("arguments, cause", [
    ("", "subcommand"),
    ("volumes list", "volumes"),
    ("volume erase", "erase"),
    ("volume create disk", "--size"),
    ("volume delete [a,b] --accept-data-loss", "[a,b]"),
    ("status --verbose", "--verbose"),
    ("up", "--dir"),
    ("up --dir {} --controllers 0", "--controllers"),
    ("up --dir {} --cache-size lots", "lots"),
    ("up --dir {} --cache-size 1M", "1MiB"),
    ("up --dir {} --slices 100", "100"),
    ("up --dir {} --failure-timeout 5", "--failure-timeout"),
])
def test_usage_errors_exit_with_status_2(define_cluster, arguments, cause):
    cluster = define_cluster()
    words = [word.format(cluster.directory) for word in arguments.split()]
    result = cluster.run_command(*words, expected_status=2)
    assert cause in result.stderr and result.stdout == ""


def test_version_and_help_need_no_cluster(define_cluster):
    cluster = define_cluster()
    assert cluster.run_command("--version").stdout.startswith("symblock ")
    assert "--policy" in cluster.run_command("volume", "create", "--help").stdout
    assert str(cluster.config_path) in cluster.run_command("status", expected_status=1).stderr


def test_an_unreachable_cluster_is_an_error(cluster):
    cluster.stop()
    result = cluster.run_command("status", "--json", expected_status=1)
    assert "controller" in result.stderr
    assert json.loads(result.stdout)["error"]["code"] == "timeout"


def test_the_config_option_overrides_the_environment(cluster, define_cluster):
    other_cluster = define_cluster()
    for arguments in (["--config", cluster.config_path, "status"],
                      ["status", "--config", cluster.config_path]):
        assert other_cluster.run_query(*arguments)["health"] == "ok"


def test_status_counts_work_and_names_failed_nodes(cluster):
    cluster.create_volume("disk", "16M")
    overwrite_volume(cluster, "disk")
    status = cluster.get_status()
    assert (status["health"], status["single_copy_bytes"]) == ("ok", 0)
    assert status["risks"] == ["One failure would stop takeovers: etcd has only one member."]
    assert sum(node["host_ops_total"] for node in status["controllers"]) == 16
    assert all(node["busy_seconds_total"] > 0 for node in status["controllers"])
    assert len(cluster.run_query("slice", "list")) == cluster.options.slices

    with cluster.pause_node("etcd-1"):
        cluster.kill_nodes("controller-1")
        status = cluster.get_status()
        assert status["health"] == "degraded"
        assert [node["state"] for node in status["controllers"]] == ["unresponsive", "up", "up"]
        result = cluster.run_command("volume", "list")
        assert "disk" in result.stdout and "stale" in result.stderr
    cluster.wait_for_state("controller-1", "down")
    lines = cluster.run_command("status").stdout.splitlines()
    assert "  Nodes that are down: controller-1. See their logs, and start them." in lines
    assert len(lines) <= 24


def test_only_a_failed_controller_can_be_removed(cluster):
    data = create_filled_volume(cluster, "disk")
    for name in ("controller-1", "pool-1"):
        assert name in cluster.run_command("controller", "remove", name, expected_status=1).stderr
    cluster.kill_nodes("controller-1")
    cluster.wait_for_state("controller-1", "down")
    cluster.wait_for_health()
    cluster.run_command("controller", "remove", "controller-1")
    assert [node["name"] for node in cluster.run_query("controller", "list")] == [
        "controller-2", "controller-3"]
    assert_contents(cluster, "disk", data)
