"""The fence, the access rules and the guards of NVMe hosts, on real processes."""

import contextlib
import os

import pytest

from harness import wait_until
from nvme_host import FLUSH, HOST_NQN, SET_FEATURES, Path, StatusError
from test_cache_damage import corrupt_cached_block
from volume_data import (BLOCK_SIZE, LONG_DESTAGE_AGE, LONG_FAILURE_TIMEOUT, open_disk,
                         set_dirty_mark)

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE
# With Do Not Retry.
INVALID_NAMESPACE, INVALID_HOST, WRITE_FAULT = 0x400b, 0x4184, 0x4280
MAX_COMMAND_COUNT = 128
EVENT_CONFIGURATION_FEATURE, ANA_NOTICE_FLAG, ANA_NOTICE = 0x0b, 1 << 11, 0x0c0302


def create_nvme_host(cluster):
    """Returns the ID of its namespace."""
    cluster.create_volume("disk", "1M")
    cluster.run_command("host", "create", "web", "--output", "-", "--nqn", HOST_NQN,
                        "--nvme-address", "127.0.0.1")
    cluster.run_command("host", "grant", "web", "disk")
    return get_namespace_id(cluster)


def get_namespace_id(cluster):
    return cluster.run_query("host", "show", "web")["nvme_namespaces"]["disk"]


def expect_status(status):
    return pytest.raises(StatusError, match=f"^{status}$")


def test_write_in_a_paused_controller_replaces_no_write_after_the_failover(start_cluster):
    """The controller is not evicted, and never sees its connections close."""
    cluster = start_cluster(nvme="true", failure_timeout=LONG_FAILURE_TIMEOUT)
    namespace_id = create_nvme_host(cluster)
    cluster.run_command("controller", "drain", "controller-3")
    set_dirty_mark(cluster, "disk")
    new_path = Path(cluster, "controller-1")
    for _ in range(3):
        old_path = Path(cluster, "controller-3")
        old_path.write(namespace_id, bytes(BLOCK_SIZE))
        with cluster.pause_node("controller-3"):
            old_path.send_write(namespace_id, OLD_DATA)
            new_path.write(namespace_id, OLD_DATA)
            new_path.write(namespace_id, NEW_DATA)
        assert not old_path.io.has_input(timeout_seconds=1)
        assert old_path.admin.has_input(timeout_seconds=0), "the host gets a probe"
        assert new_path.read(namespace_id, BLOCK_SIZE) == NEW_DATA
        old_path.close()
    assert open_disk(cluster, "disk").read(BLOCK_SIZE) == NEW_DATA


def test_revoked_or_fenced_host_writes_through_no_path(start_cluster):
    cluster = start_cluster(nvme="true")
    namespace_id = create_nvme_host(cluster)
    names = cluster.get_node_names("controller")
    with expect_status(INVALID_HOST):
        Path(cluster, names[0], source_address="127.0.0.2")
    paths = [Path(cluster, name) for name in names]
    paths[0].write(namespace_id, NEW_DATA)
    for command in ("revoke", "grant"):
        cluster.run_command("host", command, "web", "disk")
        for path in paths:
            with expect_status(INVALID_NAMESPACE):
                path.write(namespace_id, OLD_DATA)

    namespace_id = get_namespace_id(cluster)
    assert paths[1].read(namespace_id, BLOCK_SIZE) == NEW_DATA
    cluster.run_command("host", "fence", "web")
    for name, path in zip(names, paths):
        with pytest.raises(ConnectionError):
            path.write(namespace_id, OLD_DATA)
        with expect_status(INVALID_HOST):
            Path(cluster, name)
    assert open_disk(cluster, "disk").read(BLOCK_SIZE) == NEW_DATA


def test_host_gets_an_ana_notice_before_a_controller_exits(start_cluster):
    cluster = start_cluster(nvme="true")
    create_nvme_host(cluster)
    path = Path(cluster, "controller-1")
    path.admin.send_command(SET_FEATURES, dwords=(EVENT_CONFIGURATION_FEATURE, ANA_NOTICE_FLAG, 0))
    path.admin.receive_response()
    cluster.terminate_nodes("controller-1")
    assert path.admin.receive_response()[0] == ANA_NOTICE


def test_deletions_refuse_a_host_with_or_without_a_path(start_cluster):
    cluster = start_cluster(nvme="true")
    create_nvme_host(cluster)
    path = Path(cluster, "controller-1")
    for _ in range(2):
        assert cluster.run_query("host", "show", "web")["attached_volumes"] == ["disk"]
        for arguments in (("volume", "delete", "disk"), ("host", "delete", "web")):
            assert "--detach" in cluster.get_error(*arguments)["message"]
        path.close()
    cluster.run_command("host", "revoke", "web", "disk")
    cluster.run_command("volume", "delete", "disk")
    cluster.run_command("host", "delete", "web")


@pytest.mark.parametrize("is_reconnected", [False, True])
def test_recovery_refuses_a_connected_host_and_replaces_its_namespace(start_cluster,
                                                                      is_reconnected):
    cluster = start_cluster(nvme="true", destage_age="1h")
    namespace_id = create_nvme_host(cluster)
    set_dirty_mark(cluster, "disk")
    location = cluster.locate_offset("disk", 0)
    lost_names = [location["home"], *location["mirrors"]]
    [name] = set(cluster.get_node_names("controller")) - set(lost_names)
    path = Path(cluster, lost_names[0] if is_reconnected else name)
    path.write(namespace_id, OLD_DATA)
    cluster.destroy_nodes(*lost_names)
    for lost_name in lost_names:
        cluster.start_node(lost_name)
    wait_until(lambda: cluster.get_status()["slices"]["lost"], "the loss")
    if is_reconnected:
        path = Path(cluster, name)
    assert "web" in cluster.get_error("recover", "disk", "--accept-data-loss")["message"]
    cluster.run_command("recover", "disk", "--accept-data-loss", "--ignore-attached")
    wait_until(lambda: cluster.get_status()["slices"]["lost"] == 0, "the recovery")
    with expect_status(INVALID_NAMESPACE):
        path.write(namespace_id, OLD_DATA)
    path.write(get_namespace_id(cluster), NEW_DATA)


def test_flushes_fail_for_a_damaged_write_until_the_host_has_received_the_error(start_cluster):
    cluster = start_cluster(nvme="true", destage_age=LONG_DESTAGE_AGE)
    cluster.wait_for_health()
    cluster.run_command("balancer", "pause")
    namespace_id = create_nvme_host(cluster)
    set_dirty_mark(cluster, "disk")
    path, idle_path = Path(cluster, "controller-1"), Path(cluster, "controller-2")
    path.write(namespace_id, data := os.urandom(BLOCK_SIZE))
    location = cluster.locate_offset("disk", 0)
    for name in (location["home"], *location["mirrors"]):
        corrupt_cached_block(cluster, name, data, 0)
    path.io.send_command(FLUSH, namespace_id)
    wait_until(lambda: path.io.has_input(timeout_seconds=0), "the flush's response")

    # The host may have sent each of these commands before the error arrived.
    for name in ("controller-1", "controller-1", "controller-3"):
        path.close()
        path = Path(cluster, name)
        with expect_status(WRITE_FAULT):
            path.flush(namespace_id)
        for _ in range(MAX_COMMAND_COUNT - 1):
            path.flush(namespace_id)
    path.flush(namespace_id)

    def try_flush_new_path():
        with contextlib.closing(Path(cluster, "controller-2")) as new_path:
            with contextlib.suppress(StatusError):
                new_path.flush(namespace_id)
                return True
        return False

    wait_until(try_flush_new_path, "the map to record the host's error")
    idle_path.flush(namespace_id)
    cluster.stop()
    cluster.start()
    Path(cluster, "controller-1").flush(namespace_id)


def test_nvme_is_off_until_it_is_configured(cluster):
    assert not any(node.nvme_endpoint for node in cluster.get_nodes())
    error = cluster.get_error("up", "--dir", cluster.directory, "--detach", "--nvme")
    assert "nvme_listen" in error["message"]
