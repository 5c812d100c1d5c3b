"""With --json, every command prints exactly one JSON value on stdout, also when it fails."""

import functools
import json
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from harness import find_binary, wait_until
from volume_data import MIB

DOCUMENT_PATH = Path(__file__).resolve().parents[2] / "docs" / "cli.md"
# They succeed in this order. {directory} is the cluster's, and {output} an empty directory.
COMMAND_LINES = """
    init --dir {output}/deployment --storage a=127.0.0.1 b=127.0.0.2 c=127.0.0.3
        --cache-size 1G --pool-capacity 1G
    up --dir {directory} --detach
    status
    top
    volume create disk --size 1M
    volume list
    volume show disk
    volume set disk --policy write-through --max-iops 100000
    volume resize disk --size 2M
    volume locate disk 0
    volume attach disk
    volume detach disk
    snapshot create disk@first --durable
    snapshot create disk@second
    snapshot list
    snapshot diff disk@first disk@second
    volume clone disk@first clone
    snapshot hold disk@first
    snapshot release disk@first
    volume rollback disk@first --accept-data-loss
    volume reopen disk
    snapshot delete disk@first disk@second
    volume create scheduled --size 1M
    schedule create hourly scheduled --every 1h --keep 2
    schedule set hourly --keep 3
    schedule list
    replicate hourly --target-config {output}/target/client.toml --once
    schedule delete hourly
    host create web --output {output}/web.toml --nqn nqn.web
    host secrets web
    host list
    host show web
    host grant web disk
    host fence web
    host unfence web
    host rekey web --output {output}/new.toml
    host revoke web disk
    host delete web
    admin create monitor --role viewer --output {output}/monitor.toml
    admin list
    admin token
    admin delete monitor
    audit list
    recover
    volume rename disk other
    volume delete other
    volume list --deleted
    volume undelete other
    volume delete other
    volume purge other
    session list
    session close agent
    bench --workload vireo --set data_size=16M --hosts 2 --volumes 2 --warmup 0 --duration 0.5
    balancer pause
    balancer status
    slice list
    slice move 0000000000000000 controller-1
    balancer resume
    add controller --dir {directory}
    controller list
    controller drain controller-4
    controller resume controller-4
    remove controller-4 --dir {directory}
    controller drain controller-3
    controller remove controller-3
    pool list
    pool scrub
    pool set --replicas 2
    pool drain pool-3
    pool resume pool-3
    pool drain pool-3
    pool remove pool-3
    etcd check-stop etcd-1 --cluster-file {directory}/cluster.toml
    etcd prepare-exit etcd-1 --cluster-file {directory}/cluster.toml
    etcd reseed --dir {directory}
    cluster upgrade
    cluster stop
    cluster resume
    down --dir {directory} --accept-data-loss
    cluster rekey --cluster-file {directory}/cluster.toml --revoke-all-keys
    start pool-1 --dir {directory}
""".replace("\n        ", " ").strip().split("\n    ")
# They run until a signal, and have a test of their own. `run etcd` is replaced by etcd.
NODE_COMMANDS = {("run", role) for role in ("controller", "pool", "agent", "api", "etcd")}


@functools.cache
def list_commands(*words):
    """Returns the words of every command below `words` that has no subcommand."""
    text = subprocess.check_output([find_binary(), *words, "--help"], text=True)
    names = re.findall(r"^  (\w[\w-]*) ", text.partition("\nSubcommands:")[2], re.MULTILINE)
    return [command for name in names for command in list_commands(*words, name)] or [words]


def assert_error(cluster, arguments, code, expected_status=1):
    error = cluster.get_error(*arguments, expected_status=expected_status)
    assert error["code"] == code and error["message"], (arguments, error)
    assert f"| `{code}` |" in DOCUMENT_PATH.read_text()


def test_every_command_has_a_command_line():
    assert len(list_commands()) > 40
    assert NODE_COMMANDS == {
        command for command in list_commands()
        if not any(tuple(line.split()[:len(command)]) == command for line in COMMAND_LINES)}


def test_every_command_prints_one_value(start_cluster, scratch_directory):
    cluster = start_cluster(etcd_members=3)
    target = start_cluster(controllers=2, pool_nodes=2)
    (scratch_directory / "target").symlink_to(target.directory)
    for line in COMMAND_LINES:
        arguments = line.format(directory=cluster.directory, output=scratch_directory).split()
        value = cluster.run_query(*arguments)
        assert isinstance(value, (dict, list)) and "error" not in value, line


@pytest.mark.parametrize("role", ["controller", "pool", "agent", "api"])
def test_a_node_prints_one_value_when_it_exits(cluster, role):
    name = cluster.get_node_names(role)[0]
    arguments = ["run", role, "--cluster-file", cluster.directory / "cluster.toml", name]
    cluster.kill_nodes(name)
    with subprocess.Popen([find_binary(), *arguments, "--json"], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as process:
        try:
            assert process.stderr.readline()
            wait_until(lambda: cluster.run_command("volume", "create", "disk", "--size", MIB,
                                                   expected_status=None).returncode == 0,
                       "a change of the map")
        finally:
            process.terminate()
        assert json.loads(process.communicate()[0]) == {}


def test_every_command_reports_a_usage_error(define_cluster):
    cluster = define_cluster()
    for command in [(), ("volume",), ("unknown",), *list_commands()]:
        assert_error(cluster, [*command, "--unknown-option"], "usage", 2)
    output = cluster.run_command("--json", "volume", "delete", "[a]", expected_status=2).stdout
    assert json.loads(output)["error"]["code"] == "usage"
    assert "--policy" in cluster.run_query("volume", "create", "--help")["text"]
    assert cluster.run_command("volume", "show", "--", "--json", expected_status=1).stdout == ""


def test_every_command_reports_a_missing_cluster(define_cluster, tmp_path):
    cluster = define_cluster()
    for line in COMMAND_LINES:
        if line.split()[0] not in ("init", "up"):
            arguments = line.format(directory=cluster.directory, output=tmp_path).split()
            assert_error(cluster, arguments, "not_found")
    for command in NODE_COMMANDS:
        assert_error(cluster, [*command, "--cluster-file", tmp_path / "missing", "a"], "not_found")


def test_errors_have_stable_codes(cluster):
    cluster.create_volume("disk", MIB)
    host_path = cluster.create_host("web", "disk")
    cluster.create_host("other")
    for line, code in [
            ("volume create disk --size 1M", "already_exists"),
            ("volume create 'a b' --size 1M", "invalid_argument"),
            ("volume resize disk --size 4K", "invalid_argument"),
            ("volume resize disk --size 100T", "confirmation_required"),
            ("volume show missing", "not_found"),
            ("volume delete missing", "not_found"),
            ("host show missing", "not_found"),
            (f"host create web --output {cluster.directory}/new.toml", "already_exists"),
            ("host grant other disk", "in_use"),
            ("controller drain pool-1", "not_found"),
            ("controller remove controller-1", "in_use"),
            (f"volume delete disk --config {host_path}", "permission_denied"),
            (f"balancer pause --config {host_path}", "permission_denied")]:
        assert_error(cluster, shlex.split(line), code)


def test_a_name_stays_text_in_an_error(cluster):
    name = 'a"},\n{"b'
    assert 'a\\"},\\n{\\"b' in cluster.get_error("host", "show", name)["message"]
    result = subprocess.run([find_binary(), "--json", b"\xff"], capture_output=True)
    assert json.loads(result.stdout)["error"]["code"] == "usage"
