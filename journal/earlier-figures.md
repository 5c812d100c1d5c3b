# Figures of 0.2.0 and of early builds of 0.4.0

[Performance](../docs/performance.md) has the current ones. Unless a section names another build, these are of 0.2.0 (0f85e4b), and a † marks its earlier builds.
They ran on one 32-vCPU VM, with 8 controllers of one shard and 1 GiB, and 600 hosts on 8 threads that shared CPUs with the nodes.

## Targets

The *headline rate* is [the rate at 1 ms](#the-rate-at-1-ms) through a crash.

| Throughput | Target | Measured | Result |
|---|---|---|---|
| Headline rate | 2.5× 0.1.0 | 1.4× | Missed |
| With two shards | 4× 0.1.0 with one | 1.8-2.5×† | Missed |
| Each of two controllers, at 1 ms | 250,000 ops/s | 200,000† | Missed |
| `vireo-bursty` at 1 ms | 2× 0.1.0 | No gain shown† | Missed |
| fio through the agent at 1 ms | 2× 0.1.0 | 1.2×† | Missed |
| Deep queues | 5× Vitastor, 1/5 of its CPU | 3.2×, 1/3† | Missed |
| 0.1% packet loss | p99 ≤1 ms | 0.92, 0.66† | Met |
| 1% packet loss | p99.9 ≤20 ms | 12.5, 5.6† | Met |
| Saturation | As 0.1.0 | 11% lower | Missed |
| `mixed` | As 0.1.0 | 1.2× | Met |
| 1 MiB writes; reads | As 0.1.0 | 1.8×; 1.4× | Met |
| Unloaded latency | As 0.1.0 | Equal | Met |
| Idle CPU | As 0.1.0 | 0.9× and 1.1× in two series† | Missed in one |

| Tail latency† | Target | Measured | Result |
|---|---|---|---|
| Worst stall in 20 faults: crash | 25 ms | 5.4 s | Missed |
| Pause; cutoff | 150 ms | 3.8 s; 0.8 s | Missed |
| Crash with the etcd leader | 1 s | 1.6 s | Missed |
| Re-mirroring | 2 GB/s, p99 ≤5 ms | 0.17-0.35 GB/s, 153-3,288 ms | Missed |
| False evictions, 30 minutes at saturation | None | None, twice, on 8 vCPUs | Met; not [at scale](../docs/scaling.md) |
| Slow controller, pool node, disk or link | p99 ≤2× after 5 s | Pool node about 2×; controller 117 ms | Missed |
| Light volume beside any load | p99 ≤2× or ≤2 ms | 0.5-10.5 ms | Missed |
| Balancing; rejoin; creating 3,000 volumes | p99 ≤1 ms | Up to 193; 1.7; 2.9 | Missed |
| Deleting them | p99 ≤1 ms | 0.75 | Met |
| Balance after 5 s | 1.10 | 1.03, 1.08 | Met; not at scale |
| With read-hot blocks | 1.25 | One block 1.00; four 1.30 | Met for one |

| Disks† | Target | Measured | Result |
|---|---|---|---|
| `vireo-sustained` at 1 ms | 4× 0.1.0 | About 3× | Missed |
| Unloaded FUA write | 2× fio's write and `fdatasync` | 5× | Missed |
| `vireo-durable` at 70% of the headline rate | p99 ≤1 ms; log ≤2 ms | 1.2; 4.1, at 76% | Missed |
| pgbench | 2× Vitastor | 0.5-0.6× | Missed |
| [Pool memory](../docs/pool.md#a-large-index) besides the cache | 100 MiB/TiB | 61-93 | Met, except for sparse data |
| Pool restart, synthetic index of 16 TiB | 5 s | 4.4-4.7 | Met |
| [Empty 16 TiB volume](extent-listing.md): deletion | 1 s | 0.07 | Met |
| Its trim; block status, through NBD | 10 s | 5.5; 5.1 | Met |

## The rate at 1 ms

`headline --systems symblock --duration 4 --warmup 5 --min-rate 200000 --max-rate 540000 --trials 4`
finds the highest offered rate of `vireo` at which at most 1% of the requests exceed 1 ms: both in the 4 s before the
log's home is destroyed, and from 5 s after that. 0.1.0 had three trials between 140,000 and 280,000.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| Highest passing rate, k ops/s | 181, 166, 181 | **273, 242, 257** |
| p50, µs | 207, 213, 181 | 170, 189, 211 |
| Controller CPU per operation, µs | 35.2, 38.3, 34.7 | 24.2, 26.5, 25.4 |
| Longest stall, ms | 48, 63, 41 | 48, 66, 45 |
| Lowest failing rate, k ops/s | 198, 181, 198 | 291, 257, 273 |
| Its longest stall, ms | 55, 60, 62 | 89, 155, 193 |

| Other loads†, k ops/s | 0.1.0 | 0.2.0 |
|---|---|---|
| `headline --workload vireo-bursty`, tried up to 333 | 333, 333, 333 | 198, 333, 333 |
| `headline --shards 2 --threads 12` | | 334; 447 failed |
| [Two controllers with 6 shards](small-request-capacity.md), no crash | | 400; 450 failed |
| `fio_rate --duration 2 --trials 4 --max-depth 100` | 232, 271, 264 | 312, 331, 255 |

fio's gain comes from [8 agent threads instead of 4](agent-rate.md). Packet loss ran as
`packet_loss --rate 260000 --percents 0.1 1 0.1 1 --duration 4 --warmup 5`, with stalls of 182-432 ms†.

## Closed loops

`load_shapes --duration 3`, with `--warmup 5` for `saturation` and otherwise `--warmup 1`.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| `vireo` at saturation, k ops/s | 626, 638, 659 | 571, 532, 573 |
| 8 hosts with 256 requests each, k ops/s | 844, 843, 934 | 932, 818, 803 |
| `mixed`, k ops/s | 16.2, 20.7, 20.8 | 25.6, 23.8, 26.9 |
| Its p99, s | 1.3, 1.0, 0.8 | 1.6, 1.3, 1.0 |
| 1 MiB writes/s, 8 hosts | 2,699, 2,314, 2,775 | 4,751, 4,959, 5,787 |
| 1 MiB reads/s | 7,639, 7,521, 8,965 | 10,973, 10,730, 12,068 |
| Unloaded write, p50, µs | 45, 53, 41 | 45, 49, 45 |
| Unloaded read | 40, 46, 40 | 40, 46, 38 |
| Server cores with idle hosts | 0.25, 0.21, 0.41 | 0.22, 0.25, 0.19† |

[Another series](idle-cpu.md) had 0.21† idle cores against 0.19. The release probes etcd four times as often as
those builds. On a busy VM, unloaded writes took 69 µs† against 59.

`request_sizes --duration 1 --set=data_size=512M`†. At 64 KiB, [p99](direct-transfers.md#result) is
82-344 ms, against 46-73 with 0.1.0.

## Sustained and durable loads†

`sustained --dir /var/tmp --cache-size 64M --pool-capacity 2304M --threads 8` has data of four times the cache.
[Each rate](disk-pacing.md) lasted 3 s. Cells are the percentage of requests above 1 ms.

| k ops/s | 0.1.0 | 0.2.0 |
|---|---|---|
| 40 | 0.64, 0.74, 0.61 | |
| 60 | 1.13, 1.16, 1.12 | 0.04, 0.08, 0.09 |
| 135 | | 0.66, 0.18, 0.38 |
| 160 | 6.5, 5.5, 5.4 (1 s) | 2.7, 0.64, 0.63 |

0.1.0 reaches 1% near 54,000 ops/s by interpolation. At 135,000, 0.2.0 had 0.71% before a crash and 0.46% from 5 s after it.
Saturation was 272,000 against 353,000, and 316,000 in a later run.

[`durable`](durable-latency.md) runs `vireo-durable`. An unloaded FUA write took 648 and 713 µs, against fio's 132 and 142.

| k ops/s | p99 of plain writes, ms | FUA log writes | Flushes |
|---|---|---|---|
| 50 | 0.45 | 2.8 | 3.3 |
| 100 | 0.66 | 3.4 | 4.3 |
| 196 | 1.2 | 4.1 | 5.0 |

## Faults and interference†

![Tail latency through four events](tail-latency.svg)

`tail_latency --rate 150000 --plot FILE`: 0.1.0 and an earlier build of 0.2.0, through a crash, a pause, a slow node and a
bulk writer. It predates the last takeover changes. **Beside the bulk writer, p99 reached 3.8 s**, against 277 ms; the final fix is unmeasured.

- [`slow_nodes --rate 220000`](slow-nodes.md): a controller that runs half of the time is drained after 2.7 s, and p99
  recovers in the eighth second. On separate, noisy machines, it recovered 4 s after a 30 ms delay began, and 10-15 s after a
  100 Mbit/s limit. A slow disk gave 36-153 ms against 35-62.
- [`neighbors --cache-size 256M --duration 3`](heavy-volumes.md): a light volume's p99 is 0.8 ms alone, up to 1.4
  beside cached writes, 3.5 beside uncached writes, and 10.5 beside uncached reads.
- [`balance --rate 220000`](quiet-balancer.md): p99 in the first 10 s is 0.59 ms for `log-hot-spot`, and 193 ms for
  `narrow-hot-spot`.
- [`hot_blocks`](hot-blocks.md): the ratio for four blocks predates the last routing change. One job with Zipf 1.2 and
  70% writes has 1.58.

## vhost-user-blk against NBD

One agent thread on a core of its own, at saturation, with 4 controllers and 128 MiB of cached data. All processes share 8 vCPUs of a busy VM.
The ranges are of three alternating runs of 3 s:

```sh
symblock bench --workload uniform --volumes 32 --threads 2 --queue-depth 128 --set data_size=128M --vhost-user-dir DIR   # or --nbd URI
```

| Load | NBD, k ops/s | vhost-user-blk | Ratio of the medians |
|---|---|---|---|
| `uniform`, 1 volume | 208-221 | 392-450 | 2.0 |
| `uniform`, 32 volumes | 157-185 | 270-301 | 1.8 |
| `vireo`, 256 volumes | 87-129 | 193-229 | 1.8 |
| `mixed`, 32 volumes, depth 32 | 12-14 | 15 | 1.3 |

The target is 2. The initiator is the load generator, so QEMU's own cost for NBD is not included.

## Vitastor and Ceph

Vitastor 3.2.3 ran alternately with `load_shapes --cases deep-queues`, and on a busy machine with
`pgbench --cache-size 256M --scale 8 --clients 1 8`. [The journal](vitastor.md) has its configurations.

| | Vitastor | 0.2.0† |
|---|---|---|
| Deep queues, k ops/s | 292, 285, 275 | 881, 1,025, 904 |
| Server CPU per operation, µs | 27.0, 27.6, 28.6 | 9.8, 8.3, 9.5 |
| pgbench transactions/s, 1 client | 296, 418, 225, 174 | 209, 164, 110, 115 |
| 8 clients | 944, 867, 614, 858 | 581, 583, 356, 483 |

Ceph 16.2.15 with 8 OSDs in RAM ran once, in an earlier series: 40,500 ops/s, at 425 µs each.

## Prereleases of 0.4.0

The figures with flushes are from an earlier build (513945d3), without `--separate-cpus`. Neither build kept p99 within 1 ms.
These runs use `--workload vireo-databases --duration 4 --warmup 8 --min-rate 80000 --max-rate 80000 --trials 1`.

| 80,000 ops/s and commits, through a crash | 0.3.0 | 0.4.0 |
|---|---|---|
| Longest stall, s | 1.7, 0.12, 0.58 | 0.97, 0.78, 0.08 |
| Commits/s | 3,000, 13,800, 12,500 | 9,200, 4,400, 16,200 |
| Reads and writes above 1 ms, the worse of before and after, % | 5.0, 9.1, 10 | 3.0, 3.1, 4.1 |

### Commits

Medians of single seconds, from one run on 32 vCPUs with 8 controllers. `performance.commits` and `performance.pgbench` measure these.
[The journal](commit-path.md) has each change's share, and the later changes that were not measured.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| One FUA write, µs | 779, 762, 738 | 648, 484, 418 |
| One write and flush, µs | 533, 517, 459 | 410, 410 |
| Commits/s of 30 volumes | 16,900, 16,300, 19,100 | 25,600, 22,700 |
| Commits/s of 128 volumes, with 96 shards and the pool in RAM | 4,400, 4,600 | 31,000 |
| pgbench transactions/s with 1 client; with 8 | 422, 524; 1,757, 1,890 | 535, 443; 2,052, 1,839 |

### Repeated crashes

With 4 GiB per controller, `symblock bench --workload vireo --threads 8` runs for 40 s at saturation, and then for 130 s with `--rate 240000`,
while a controller is killed every 25 s and restarted after 8 s. The builds are prereleases (28bc8b7 and 2ee07a74), and ran on different VMs.
The fourth run is of 72eae66e, on a third VM.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Saturation, k ops/s | 389, 439, 346 | 423, 404, 436, 390 |
| Longest stall at saturation, s | 4.7, 1.9, 7.9 | 1.7, 2.1, 2.6, 2.9 |
| Longest stall with crashes, s | 0.7, 2.4, 1.1 | 0.53, 0.54, 0.34, **2.6** |
| Running nodes drained or evicted | 0, 0, 0 | **1, 0, 1**, 0 |

One run after the [fixes for overload](overload.md) (56d7cef3) drained and evicted no running node. Its five crashes stalled requests for 0.33 to 1.06 s.
It saturated at 376,000 ops/s, with a longest stall of **4.6 s**.

On that build, one run of `overload --warmup 0 --peak-seconds 5` offered twice the peak of 414,000 ops/s for 30 s, from a cold start. It served 110% of that peak, and 79% in
its worst second, without an eviction or a drain. The p99 was 0.34 ms in the first second after the backlog.

Crashes and pauses with full caches at 280,000 ops/s were last measured [with 0.3.0](takeover-overload.md#with-030).

