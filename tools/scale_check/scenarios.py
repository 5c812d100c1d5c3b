"""The clusters, loads and faults of docs/scaling.md."""

import dataclasses


@dataclasses.dataclass(frozen=True)
class Scenario:
    storage_count: int
    host_count: int  # Machines, each of which runs one part of the workload.
    bench_options: str
    prefill_seconds: int
    duration_seconds: int
    workload_options: str = "--workload=vireo --log-volume=log"
    host_thread_count: int = 2
    cache_size: str = "2G"
    pool_capacity: str = "44G"
    destage_age: str = "30s"
    domain_count: int | None = None  # If None, each storage machine is a failure domain.
    power_loss_second: int | None = None  # Of failure domain 0, in measured time.
    read_back_seconds: int = 15

    def get_domain_index(self, storage_index: int) -> int:
        return storage_index % (self.domain_count or self.storage_count)


SCENARIOS = {
    "saturation-32": Scenario(
        storage_count=32, host_count=16, prefill_seconds=15, duration_seconds=60,
        bench_options="--queue-depth 1024 --set data_size=1G"),
    "saturation-128": Scenario(
        storage_count=128, host_count=64, prefill_seconds=15, duration_seconds=60,
        bench_options="--queue-depth 1024 --set data_size=4G"),
    "power-loss-32": Scenario(
        storage_count=32, host_count=16, prefill_seconds=60, duration_seconds=45,
        bench_options="--rate 80000 --volumes 32 --set data_size=32G --set log_fraction=0.075",
        cache_size="5G", destage_age="1h", domain_count=4, power_loss_second=12,
        read_back_seconds=30),
    "power-loss-128": Scenario(
        storage_count=128, host_count=64, prefill_seconds=65, duration_seconds=55,
        bench_options="--rate 320000 --volumes 128 --set data_size=126G",
        cache_size="5G", destage_age="1h", domain_count=4, power_loss_second=20,
        read_back_seconds=35, host_thread_count=1),
    # Full flushes cost each controller as many messages here as in databases-128.
    "databases-32": Scenario(
        storage_count=32, host_count=16, prefill_seconds=15, duration_seconds=30,
        workload_options="--workload=vireo-databases",
        bench_options="--rate 80000 --hosts 160 --volumes 800 --set data_size=1G "
                      "--set flush_interval=250ms --set commit_logs=8", power_loss_second=25),
    "databases-128": Scenario(
        storage_count=128, host_count=64, prefill_seconds=15, duration_seconds=40,
        workload_options="--workload=vireo-databases",
        bench_options="--rate 320000 --set data_size=4G", power_loss_second=25),
    # Checks the tool and the setup. It fits on one machine, with loopback addresses.
    "smoke": Scenario(
        storage_count=4, host_count=2, prefill_seconds=5, duration_seconds=12,
        bench_options="--rate 1000 --hosts 4 --volumes 4 --set data_size=16M",
        cache_size="64M", pool_capacity="1G", destage_age="1h", domain_count=4,
        power_loss_second=7, read_back_seconds=8),
}
