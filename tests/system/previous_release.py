"""The rolling upgrade from the real programs of the previous release. Run `make upgrade-test`.

$SYMBLOCK_BINARY names that release's program, so the hosts and the commands are its own.
"""

import contextlib
import json
from pathlib import Path

from fault_campaign.load import LoadOptions
from library_host import Host
from test_rolling_upgrade import (MACHINES, OLD_BINARY, get_versions, restart_machines, run_binary,
                                  start_nodes, wait_for_redundancy)
from verified_load import LOAD_FAILURE_TIMEOUT, run_verified_loads
from volume_data import (MIB, assert_contents, create_filled_volume, empty_caches, open_disk,
                         overwrite_volume)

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
