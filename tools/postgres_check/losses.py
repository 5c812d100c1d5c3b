"""Destroys caches of a local cluster under the database's load."""

import random
import time
from typing import Any

from harness import Cluster, wait_until
from postgres_check.steps import DatabaseHost

MAX_SURVIVAL_SECONDS = 2


def restart_nodes(cluster: Cluster, names: list[str]) -> None:
    """Returns once each slice is either served or lost."""
    def is_loss_known() -> bool:
        status = cluster.try_get_status()
        return bool(status) and all(
            node["state"] == "up" for node in status["controllers"] + status["pool_nodes"]
        ) and all(entry["home"] for entry in cluster.run_query("slice", "list"))

    for name in names:
        cluster.start_node(name)
    wait_until(is_loss_known, "every node to be up and every slice to have a home")


def run_loss(cluster: Cluster, host: DatabaseHost, cache_count: int, max_load_seconds: float,
             generator: random.Random) -> dict[str, Any]:
    """Runs the load, destroys cache_count caches, recovers and verifies. Returns a summary."""
    controller_names = cluster.get_node_names("controller")
    destroyed_names = (generator.choice(cluster.list_partner_pairs()) if cache_count == 2
                       else generator.sample(controller_names, cache_count))
    includes_pool = cache_count == len(controller_names) and generator.random() < 0.5
    killed_names = cluster.get_node_names("pool") if includes_pool else []
    load_seconds = generator.uniform(0, max_load_seconds)
    # A host that outlives the caches shows whether a later fsync succeeds for a lost write.
    survival_seconds = generator.choice([0, generator.uniform(0, MAX_SURVIVAL_SECONDS)])
    with host.run_load() as pgbench:
        time.sleep(load_seconds)
        host.wait_for_commits(pgbench, 1)
        cluster.kill_nodes(*destroyed_names, *killed_names)
        cluster.destroy_nodes(*destroyed_names)
        if survival_seconds:
            restart_nodes(cluster, killed_names + destroyed_names)
            time.sleep(survival_seconds)
    if not survival_seconds:
        restart_nodes(cluster, killed_names + destroyed_names)
    recovery = cluster.run_query("recover", "--all", "--accept-data-loss")
    # The load's agent and nbdfuse were killed, and their marks would refuse the next attachment.
    for owner_name in cluster.run_query("volume", "show", host.volume_name)["attached_hosts"]:
        cluster.run_command("session", "close", owner_name)
    cluster.run_command("volume", "detach", host.volume_name)
    transaction_count = host.verify_database()
    cluster.wait_for_health()
    return {"destroyed": sorted(destroyed_names), "killed": killed_names,
            "load_seconds": round(load_seconds, 2), "host_survived": survival_seconds > 0,
            "recovered_volumes": [volume["name"] for volume in recovery["volumes"]],
            "verified_transactions": transaction_count}
