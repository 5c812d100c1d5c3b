"""Options of `symblock up` that are not given change nothing."""

import tomllib

from harness import find_binary
from volume_data import run_tool


def read_pin_shards(cluster):
    return tomllib.loads((cluster.directory / "cluster.toml").read_text()).get("pin_shards")


def test_up_without_pin_shards_starts_a_cluster_with_any_setting(start_cluster):
    cluster = start_cluster(controllers=2, pin_shards=None)
    assert read_pin_shards(cluster) is None
    config_path = cluster.directory / "cluster.toml"
    config_text = config_path.read_text()
    for line in ("", "pin_shards = true\n", "pin_shards = false\n"):
        cluster.stop()
        config_path.write_text(line + config_text)
        cluster.run_command("up", "--dir", cluster.directory, "--detach")
    cluster.stop()
    assert "--pin-shards conflicts" in cluster.run_command(
        "up", "--dir", cluster.directory, "--detach", "--pin-shards", expected_status=1).stderr


def test_up_keeps_its_port_cursor_in_tmpdir(define_cluster, scratch_directory):
    cluster = define_cluster(controllers=2)
    run_tool(find_binary(), "up", "--dir", cluster.directory, "--detach",
             *cluster.options.format_arguments(),
             env={**cluster.get_environment(), "TMPDIR": str(scratch_directory)})
    assert len(list(scratch_directory.glob("symblock-next-port-*"))) == 1
