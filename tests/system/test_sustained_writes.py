"""The pool's garbage collection under a workload that is larger than the caches."""

import psutil

from volume_data import MIB, empty_caches

POOL_CAPACITY = 256 * MIB
MAX_MEMORY_GROWTH = 48 * MIB
MAX_RUN_COUNT = 100


def measure_private_memory(cluster):
    """Returns the resident bytes of each storage node, without its cache file."""
    names = cluster.get_node_names("controller") + cluster.get_node_names("pool")
    usages = {name: psutil.Process(cluster.get_node(name).pid).memory_info() for name in names}
    return {name: usage.rss - usage.shared for name, usage in usages.items()}


def test_writing_several_pool_capacities_keeps_memory_flat(start_cluster, tmp_path):
    cluster = start_cluster(controllers=2, cache_size="20M", pool_nodes=2,
                            pool_capacity=str(POOL_CAPACITY))
    state_path = tmp_path / "bench-state"

    def write_capacities(capacity_count):
        """Repeats the workload until each pool node has written that many times its capacity."""
        for _ in range(MAX_RUN_COUNT):
            for volume in cluster.run_query("volume", "list"):
                cluster.run_command("volume", "delete", volume["name"], "--accept-data-loss")
            report = cluster.run_query(
                "bench", "--workload=vireo-sustained", "--hosts=8", "--volumes=8", "--threads=1",
                "--queue-depth=256", "--warmup=0", "--duration=5", "--keep", state_path)
            assert (report["io_errors"], report["wrong_answers"]) == (0, 0)
            written_bytes = min(node["written_bytes_total"]
                                for node in cluster.run_query("pool", "list"))
            if written_bytes >= capacity_count * POOL_CAPACITY:
                return
        raise AssertionError(f"only {written_bytes} bytes written after {MAX_RUN_COUNT} runs")

    write_capacities(1)
    initial_memory = measure_private_memory(cluster)
    write_capacities(4)
    for name, size in measure_private_memory(cluster).items():
        assert size - initial_memory[name] < MAX_MEMORY_GROWTH, name
    assert all(node["relocated_bytes_total"] > 0 for node in cluster.run_query("pool", "list"))

    empty_caches(cluster)
    report = cluster.run_query("bench", "--verify", state_path)
    assert (report["io_errors"], report["wrong_answers"]) == (0, 0)
    assert report["verified_bytes"] > 100 * MIB
