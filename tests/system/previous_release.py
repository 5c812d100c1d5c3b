"""The rolling upgrade from the real programs of the previous release. Run `make upgrade-test`.

$SYMBLOCK_BINARY names that release's program, so the hosts and the commands are its own.
"""

import contextlib
import json
import time
from pathlib import Path

import vhost_front_end as vhost
from fault_campaign.load import LoadOptions
from library_host import Host
from test_repeated_writes import (LATER_BLOCK, REPEATED_BLOCK, read_block, replace_block,
                                  send_request_and_pause_agent, start_guest)
from test_rolling_upgrade import (MACHINES, OLD_BINARY, get_versions, restart_machines, run_binary,
                                  start_nodes, wait_for_redundancy)
from verified_load import LOAD_FAILURE_TIMEOUT, run_verified_loads
from volume_data import (LONG_FAILURE_TIMEOUT, MIB, assert_contents, create_filled_volume,
                         empty_caches, open_disk, overwrite_volume)

NEW_BINARY = Path(__file__).resolve().parents[2] / "build" / "bin" / "symblock"
BENCH_ARGUMENTS = ["--threads=1", "--hosts=4", "--set=data_size=64M"]


def test_loaded_cluster_is_upgraded_downgraded_and_upgraded_again(start_cluster, library,
                                                                  monkeypatch):
    assert OLD_BINARY != NEW_BINARY
    cluster = start_cluster(failure_timeout=LOAD_FAILURE_TIMEOUT, slices=32, destage_age="2s")
    contents = {"disk": create_filled_volume(cluster, "disk", 4 * MIB)}
    pinned_name = cluster.run_command("volume", "attach", "disk").stdout.strip()
    host = Host(library, cluster.create_host("web", "disk"))
    old_version = get_versions(cluster)["cluster_version"]

    def change_volumes(step_name):
        """Uses the commands of both releases, and checks everything that was stored before."""
        cluster.run_command("snapshot", "create", f"disk@{step_name}")
        result = run_binary(NEW_BINARY, cluster, "volume", "clone", f"disk@{step_name}", step_name)
        assert result.returncode == 0, result.stderr
        contents[f"disk@{step_name}"] = contents[step_name] = contents["disk"]
        contents["disk"] = overwrite_volume(cluster, "disk")
        for name, data in contents.items():
            assert_contents(cluster, name, data)
        assert host.read(0, MIB) == contents["disk"][:MIB]
        assert open_disk(cluster, pinned_name).read(MIB) == contents["disk"][:MIB]

    def crash_machine(binary, names):
        cluster.kill_nodes(*names)
        start_nodes(binary, cluster, *names)
        wait_for_redundancy(cluster)

    with contextlib.ExitStack() as stack:
        stack.enter_context(run_verified_loads(
            cluster, [LoadOptions("vireo-durable", access, 300) for access in ("library", "agent")],
            [*BENCH_ARGUMENTS, '--set=flush_interval="1s"']))
        change_volumes("old")
        restart_machines(NEW_BINARY, cluster, MACHINES[:1])
        change_volumes("one-new")
        crash_machine(NEW_BINARY, MACHINES[1])
        change_volumes("two-new")
        restart_machines(NEW_BINARY, cluster, MACHINES[2:])
        change_volumes("all-new")

        crash_machine(OLD_BINARY, MACHINES[0])
        restart_machines(OLD_BINARY, cluster, MACHINES[1:])
        change_volumes("old-again")
        restart_machines(NEW_BINARY, cluster, MACHINES)
        result = json.loads(run_binary(NEW_BINARY, cluster, "cluster", "upgrade", "--json").stdout)
        assert (result["previous_cluster_version"], result["cluster_version"]) == (
            old_version, old_version + 1)
        change_volumes("upgraded")
        for names in MACHINES:
            crash_machine(NEW_BINARY, names)
        change_volumes("restarted")
    host.close()

    monkeypatch.setenv("SYMBLOCK_BINARY", str(NEW_BINARY))
    empty_caches(cluster)
    cluster.run_command("pool", "scrub")
    for name, data in contents.items():
        assert_contents(cluster, name, data)


def test_vhost_user_guest_repeats_writes_through_agents_of_both_releases(start_cluster):
    cluster = start_cluster(failure_timeout=LONG_FAILURE_TIMEOUT)

    def replace_agent(binary):
        cluster.kill_nodes("agent")
        start_nodes(binary, cluster, "agent")

    def interrupt_write(next_binary):
        """Returns the block once another host has replaced it, and the guest has resumed."""
        for _ in range(2):
            assert guest.execute(vhost.WRITE, 0, LATER_BLOCK) == vhost.STATUS_OK
        head = send_request_and_pause_agent(cluster, guest, vhost.WRITE, REPEATED_BLOCK)
        replace_block(cluster, REPEATED_BLOCK)
        replace_agent(next_binary)
        guest.connect()
        assert guest.start_queue().wait_for_status(head) == vhost.STATUS_OK
        return read_block(cluster)

    replace_agent(NEW_BINARY)
    guest = start_guest(cluster)
    assert interrupt_write(NEW_BINARY) == REPEATED_BLOCK  # The old homes get no lookup.
    restart_machines(NEW_BINARY, cluster, MACHINES)
    assert run_binary(NEW_BINARY, cluster, "cluster", "upgrade").returncode == 0
    time.sleep(3)  # The agent adds the open connection's retention at its next tick.
    assert interrupt_write(NEW_BINARY) == LATER_BLOCK
    assert interrupt_write(OLD_BINARY) == REPEATED_BLOCK
    assert interrupt_write(NEW_BINARY) == REPEATED_BLOCK  # The old agent has stored no receipt.
