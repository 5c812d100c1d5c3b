"""What commands conclude from the states of other nodes."""

import concurrent.futures
import contextlib
import itertools
import socket

import pytest

from deployment import Deployment, read_cluster_file
from volume_data import LONG_DESTAGE_AGE, MIB, create_filled_volume


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path / "deployment")
    yield deployment
    deployment.destroy()


@contextlib.contextmanager
def drop_connection_requests(address):
    """A full accept queue has the effect of a firewall."""
    with socket.create_server(address, backlog=0), socket.create_connection(address):
        yield


def test_cluster_rekey_is_refused_while_a_node_is_unreachable(deployment):
    member = read_cluster_file(deployment)["etcd"][0]
    key_path = deployment.directory / "cluster.key"
    key = key_path.read_bytes()
    command = ("cluster", "rekey", "--cluster-file", deployment.cluster_path, "--revoke-all-keys")
    with drop_connection_requests((member["address"], member["client_port"])):
        result = deployment.run_command(*command, expected_status=1)
        assert f"unreachable and may run: {member['name']}." in result.stderr
        assert key_path.read_bytes() == key
        deployment.run_command(*command, "--ignore-unreachable")
    assert key_path.read_bytes() != key


def test_prepare_exit_ignores_a_stopped_controller_beside_a_running_member(deployment):
    deployment.start()
    deployment.wait_until_ready()
    deployment.processes["b-controller"].terminate()
    deployment.processes["b-controller"].wait()
    deployment.run_command("etcd", "prepare-exit", "--cluster-file", deployment.cluster_path,
                           "a-etcd")
    if deployment.get_status()["is_stopping"]:
        pytest.fail("the cluster has stopped, although etcd keeps its quorum")


def test_moves_of_cached_slices_are_no_progress_for_a_pool_drain(start_cluster):
    """Takes the command's timeout of 60 s. Some slices have both replicas on the killed nodes."""
    cluster = start_cluster(pool_nodes=4, destage_age=LONG_DESTAGE_AGE)
    create_filled_volume(cluster, "disk", 16 * MIB)
    cluster.kill_nodes("pool-3", "pool-4")
    for name in ("pool-3", "pool-4"):
        cluster.wait_for_state(name, "down")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        drain = executor.submit(cluster.run_command, "pool", "drain", "pool-3", expected_status=1,
                                timeout_seconds=150)
        for name in itertools.cycle(cluster.get_node_names("controller")):
            cluster.run_command("controller", "drain", "--detach", name, expected_status=None)
            if concurrent.futures.wait([drain], timeout=5).done:
                break
            cluster.run_command("controller", "resume", name)
    assert "no progress" in drain.result().stderr
