"""Measures `vireo` at a fixed rate in a network namespace that drops packets at random.

The loss affects every link, also those between the nodes. Prints one line of JSON per loss rate.
Unknown options go to `symblock bench`.

Usage, as root: PYTHONPATH=tools python3 -m performance.packet_loss --rate 200000
"""

from fault_campaign.network import enter_network_namespace, run_nft
from performance.measurement import (count_evictions, create_parser, format_host_options,
                                     print_json, run_bench, select_fields, start_cluster)

RANDOM_RANGE = 1_000_000


def set_packet_loss(percent: float, match: str) -> None:
    """Drops packets on arrival, so that no sender is told. `match` is an nftables expression."""
    run_nft(f"""flush ruleset
        table inet loss {{
            chain input {{
                type filter hook input priority 0
                {match} \
                    numgen random mod {RANDOM_RANGE} < {round(percent / 100 * RANDOM_RANGE)} drop
            }}
        }}""")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rate", type=int, required=True, help="in ops/s")
    parser.add_argument("--percents", type=float, nargs="+", default=[0, 0.1, 1])
    parser.add_argument("--protocols", nargs="+", choices=["udp", "tcp"], default=["udp", "tcp"])
    parser.add_argument("--duration", type=int, default=30, help="per loss rate, in seconds")
    arguments, bench_options = parser.parse_known_args()
    enter_network_namespace()
    for percent in arguments.percents:
        set_packet_loss(percent, f"meta l4proto {{ {', '.join(arguments.protocols)} }}")
        with start_cluster(arguments) as cluster:
            report = run_bench(cluster, [
                "--workload=vireo", f"--rate={arguments.rate}", f"--duration={arguments.duration}",
                *format_host_options(arguments), *bench_options])
            print_json({"loss_percent": percent, "evictions": count_evictions(cluster),
                        **select_fields(report, "ops_per_second", "p50_us", "p99_us", "p999_us",
                                        "longest_stall_us", "io_errors", "steal_fraction")})


if __name__ == "__main__":
    main()
