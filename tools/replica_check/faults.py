"""The faults. Machine N has controller-N and pool-N. Each fault returns with every node running."""

import dataclasses
import random
from collections.abc import Callable
from typing import Any

from fault_campaign.target import Target
from harness import wait_until
from harness.disk import Disk
from replica_check.filler import Filler

OVERWRITTEN_CHUNK_COUNT = 32
DIRTY_VOLUME_NAME = "dirty"


@dataclasses.dataclass
class FaultContext:
    cluster: Target
    filler: Filler
    generator: random.Random
    notes: dict[str, Any]  # For the report of the current fault.

    def draw_machines(self, machine_count: int) -> list[int]:
        count = len(self.cluster.get_node_names("pool"))
        machines = self.generator.sample(range(1, count + 1), machine_count)
        self.notes["machines"] = machines
        return machines

    def check_service(self) -> None:
        self.filler.overwrite_chunks(OVERWRITTEN_CHUNK_COUNT)
        self.filler.verify_contents()

    def wait_for_rebuild(self) -> None:
        """Waits until the pool is redundant, or `status` says that the rebuild lacks space."""
        def find_final_status() -> Any:
            status = self.cluster.get_status()
            slices = status["slices"]
            is_redundant = not slices["pool_degraded"] + slices["pool_offline"]
            return status if is_redundant or status["blocked_rebuild_bytes"] else None

        status: Any = wait_until(find_final_status, "the end of the rebuild")
        self.notes["is_redundant_before_repair"] = not status["slices"]["pool_degraded"]
        self.filler.overwrite_chunks(OVERWRITTEN_CHUNK_COUNT)

    def start_nodes(self, names: list[str]) -> None:
        for name in names:
            self.cluster.start_node(name)

    def list_storage_nodes(self) -> list[str]:
        return self.cluster.get_node_names("pool") + self.cluster.get_node_names("controller")

    def start_without_machine(self) -> list[str]:
        """Erases the caches, starts all machines but one, and returns the absent nodes."""
        absent_names = list_machine_nodes(self.draw_machines(1)[0])
        for node in self.cluster.get_nodes("controller"):
            self.cluster.erase_storage(node.name)
        names = [name for name in self.list_storage_nodes() if name not in absent_names]
        self.generator.shuffle(names)
        self.start_nodes(names)
        for name in absent_names:
            self.cluster.wait_for_state(name, "down")
        return absent_names


def list_machine_nodes(machine: int) -> list[str]:
    return [f"pool-{machine}", f"controller-{machine}"]


def destroy_two_disks(context: FaultContext) -> None:
    names = [f"pool-{machine}" for machine in context.draw_machines(2)]
    context.cluster.destroy_nodes(*names)
    context.check_service()
    context.wait_for_rebuild()
    context.start_nodes(names)


def fail_during_rebuild(context: FaultContext) -> None:
    """A disk is destroyed, and then a whole machine."""
    cluster = context.cluster
    first_machine, second_machine = context.draw_machines(2)
    names = [f"pool-{first_machine}", *list_machine_nodes(second_machine)]
    cluster.destroy_nodes(names[0])
    context.notes["degraded_slice_count"] = wait_until(
        lambda: int(cluster.get_status()["slices"]["pool_degraded"]), "the start of the rebuild")
    cluster.destroy_nodes(*names[1:])
    context.check_service()
    context.wait_for_rebuild()
    context.start_nodes(names)


def restart_after_shutdown(context: FaultContext) -> None:
    """Every node gets SIGTERM while the caches are dirty, and one machine does not start."""
    context.cluster.terminate_nodes(*context.list_storage_nodes())
    absent_names = context.start_without_machine()
    context.check_service()
    # The rebuild of a node that has shut down is delayed by minutes.
    context.start_nodes(absent_names)


def restart_after_power_failure(context: FaultContext) -> None:
    """All volumes but one are write-through, and must be served without an operator."""
    cluster = context.cluster
    volume_names = cluster.get_volume_names()
    cluster.run_command("volume", "set", *volume_names, "--policy", "write-through")
    cluster.create_volume(DIRTY_VOLUME_NAME, "1G")
    disk = Disk(cluster.get_volume_uri(DIRTY_VOLUME_NAME))

    def try_set_mark() -> bool:
        disk.write(bytes(4096))
        return bool(cluster.run_query("volume", "show", DIRTY_VOLUME_NAME)["dirty_mark"] == "set")

    wait_until(try_set_mark, f"the dirty mark of volume {DIRTY_VOLUME_NAME}")
    disk.handle.shutdown()
    cluster.kill_nodes(*context.list_storage_nodes())
    absent_names = context.start_without_machine()
    context.check_service()
    context.wait_for_rebuild()
    context.start_nodes(absent_names)
    cluster.run_command("volume", "delete", DIRTY_VOLUME_NAME, "--accept-data-loss", "--detach",
                        "--purge")
    cluster.run_command("volume", "set", *volume_names, "--policy", "write-back")


FAULTS: dict[str, Callable[[FaultContext], None]] = {
    "two_disks": destroy_two_disks,
    "failure_during_rebuild": fail_during_rebuild,
    "shutdown": restart_after_shutdown,
    "power_failure": restart_after_power_failure,
}
