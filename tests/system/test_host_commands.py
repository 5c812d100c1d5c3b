"""The guard of `host delete`, and the output of `host create`."""

import subprocess

from harness import find_binary
from harness.disk import Disk
from host_agent import run_agent
from library_host import Host, call_function
from volume_data import BLOCK_SIZE, MIB


def assert_deletion_refused(cluster):
    assert "add --detach" in cluster.run_command("host", "delete", "db-1", expected_status=1).stderr


def test_host_with_an_nbd_connection_is_deleted_only_with_detach(cluster):
    cluster.create_volume("disk", MIB)
    with run_agent(cluster.create_host("db-1", "disk")) as get_uri:
        disk = Disk(get_uri("disk"))
        assert_deletion_refused(cluster)
        disk.write(b"x" * BLOCK_SIZE)
        [mark] = cluster.run_query("host", "delete", "db-1", "--detach")["marks"]
        assert not mark["is_erased"]
    assert cluster.run_query("host", "list") == []


def test_host_whose_clients_have_disconnected_is_deleted_beside_its_agent(cluster):
    cluster.create_volume("disk", MIB)
    with run_agent(cluster.create_host("db-1", "disk")) as get_uri:
        Disk(get_uri("disk")).handle.shutdown()
        assert cluster.run_query("host", "delete", "db-1")["marks"] == []


def test_deletion_with_detach_erases_the_marks_of_a_fenced_host(cluster):
    cluster.create_volume("disk", MIB)
    with run_agent(cluster.create_host("db-1", "disk")) as get_uri:
        disk = Disk(get_uri("disk"))
        disk.read(BLOCK_SIZE)
    cluster.run_command("host", "fence", "db-1")
    cluster.run_command("host", "delete", "db-1", "--detach")
    cluster.run_command("volume", "rename", "disk", "old")
    cluster.create_volume("disk", MIB)


def test_host_with_a_library_process_is_deleted_only_with_detach(cluster, library):
    cluster.create_volume("disk", MIB)
    host = Host(library, cluster.create_host("db-1", "disk"))
    assert_deletion_refused(cluster)
    host.write(0, b"x" * BLOCK_SIZE)
    call_function(library.symblock_close_queue, host.queue)
    assert_deletion_refused(cluster)
    cluster.run_command("host", "delete", "db-1", "--detach")
    library.symblock_close_volume(host.volume)
    library.symblock_close_cluster(host.cluster)


def test_client_file_goes_to_stdout(cluster, tmp_path):
    working_directory = tmp_path / "empty"
    working_directory.mkdir()
    config_path = tmp_path / "db-1.toml"
    config_path.touch(mode=0o600)
    for verb in ("create", "rekey"):
        config_path.write_bytes(subprocess.check_output(
            [find_binary(), "host", verb, "db-1", "-o", "-"], cwd=working_directory,
            env=cluster.get_environment()))
        assert cluster.run_query("host", "list", "--config", config_path)[0]["name"] == "db-1"
    result = cluster.run_query("host", "rekey", "db-1", "-o", "-")
    config_path.write_text(result["client_file_text"])
    assert cluster.run_query("host", "list", "--config", config_path)[0]["name"] == "db-1"
    assert list(working_directory.iterdir()) == []
