# Why a crash stalled requests for 400 ms

## Problem

At 280,000 ops/s of `vireo`, a crash stalled requests for 330 to 430 ms, although the map took about 20 ms. Before
[mirror links used datagrams](mirror-datagrams.md) the stall was 100 to 174 ms. The target is 25 ms.

## Trace

Temporary counters in every event loop, per 10 ms, on an idle 32-vCPU VM with 8 controllers and 600 hosts. The home
of the log was killed. This run had 7 partners, [copy threads](slice-copies.md), 1 GiB caches and the pool on tmpfs, so
neither the ring nor the disk explains it. Times are the longest of all shards, in ms.

| From the crash | Request | Pool operations per ms | Requests in datagrams | Batch | Mirror's round trip |
|---|---|---|---|---|---|
| 40 to 60 | 51 | 59 | 98% | 3 | 8 |
| 100 to 150 | 48 | 43 | 96% | 3 | 9 |
| 200 to 300 | 158 | 5 | 84% | 5 | 98 |
| 400 to 600 | 396 | 1 | 63% | 18 | 219 |

The longest requests came after re-mirroring had nearly ended. Segments had their own kernel socket, but shared a batch's
64 receive buffers with the hosts' sockets. So a shard with a backlog read its partners' segments too slowly, and delayed
all requests that it witnessed. Their hosts then had deep queues and changed to TCP, which lengthened the batches and left
the segments even fewer buffers per second. The same happened without a fault from 340,000 ops/s on.

The wrong guesses were the credits of heavy volumes, the dirty-block limit and the cost of copying. With copies postponed for
300 ms, the backlog still grew.

## Changes

| Change | Effect by itself |
|---|---|
| Segments have up to 256 buffers of their own, and requests up to 128 | On a busy machine, a mirror's round trip fell from 10 to 20 times the longest batch to mostly 2 to 4. |
| Completion records are indexed in 64 flat arrays | Each slice copy scanned all recently written ID windows, which a backlog multiplies. That took 4 to 18% of a shard's time, and is no longer among a profile's first 20 functions. |
| Copy threads, with one list and 128 blocks per batch | The stall stayed at 443 ms with two partners. Copies peaked at 0.7 GB/s with two partners, 1.4 with four and 2.1 with seven. |
| Four partners | Below. |

## Partners

Two runs each without a fault, before the first change. Cells are the median of three seconds, as p50 / p99 in µs.

| Partners | 300,000 ops/s, first run | Second run | 340,000, second run | 380,000, second run |
|---|---|---|---|---|
| 2 | 373 / 1,311 | 183 / 738 | 295 / 1,311 | 463 / 3,998 |
| 4 (chosen) | 549 / 2,081 | 218 / 934 | 271 / 1,213 | 418 / 2,786 |
| 7 | 549 / 1,999 | 373 / 3,408 | 521 / 3,998 | 574 / 3,277 |

A crash gives each partner 1.5, 1.25 or 1.14 times its requests. Four partners cost some latency at 300,000 ops/s, and seven
never reached a p99 of 1 ms there. With four, a join of 4 shards makes up to 1,608 copies instead of at most 1,536.

## Results

All targets are still missed. These are single crashes with the counters, at 280,000 ops/s on an idle VM, 6 or 7 s into the load.

| Partners | Cache | Stall | Mirror's longest round trip | Copies at their peak | Write-through nearly ends after |
|---|---|---|---|---|---|
| 2 | 1 GiB | 345 ms | 133 ms | 0.4 GB/s | 1.5 s |
| 4 | 1 GiB | 226 ms | 41 ms | 0.8 GB/s | 0.8 s |
| 4 | 4 GiB | 171 ms | 21 ms | 1.4 GB/s | 0.8 s |

| Step of the last row | From SIGKILL, ms |
|---|---|
| The first node has planned the eviction | 4 |
| etcd has committed it | 12 |
| The last shard and the last host have the map | 23 |
| The requests that waited for it are answered. Their pool writes took up to 18 ms. | About 50 |
| The longest request has still waited at most 55 ms | 200 |
| 5 to 15% of the requests use TCP, and wait up to 92 ms for their connection's turn | 200 to 800 |

So the largest remaining step is a survivor's overload during write-through, probably that of a home of the log. With 7 partners at
200,000 ops/s there was none, and the stall was 57 ms. A pause was evicted after 112 ms in one traced run. Deltas that name the
transition, and swaps in the eviction's own version, were not built: the whole map takes 23 ms.

Repeated faults with full caches were far worse. The run was ended after 7 of 16 faults, for lack of time, and a second one after
one cutoff. Neither had an error, a wrong answer, a false eviction, or more than 0.8% steal time during a fault.

```sh
PYTHONPATH=tools python3 -m performance.failover --dir NEW_DIR --rate 280000 --saturation-seconds 3 --faults 16 \
    --kinds controller_crash controller_pause controller_crash controller_and_etcd_leader_crash
```

| Fault | Longest wait before it, ms | Stall, ms | Stall of the rejoin, ms | Mean disk write, ms | GB/s, from the fault | Highest p99, ms |
|---|---|---|---|---|---|---|
| Crash | 12 | 347 | 189 | 0.8 | 0.35 | 153 |
| Pause | 20 | 1,270 | 1,909 | 7.3 | 0.24 | 394 |
| Crash | 489 | 1,448 | 1,540 | 0.4 | 0.22 | 323 |
| Crash with the etcd leader | 29 | 1,595 | 3,219 | 6.8 | 0.25 | 990 |
| Crash | 3,492 | 4,077 | 3,849 | 2.2 | 0.21 | 1,049 |
| Pause | 37 | 3,843 | 4,090 | 4.5 | 0.17 | 612 |
| Crash | 4,365 | 5,410 | 15,276 | 1.6 | 0.26 | 3,288 |
| Cutoff, in the second run | 5 | 819 | 539 | 7.8 | 0.19 | 231 |

The stalls grow from fault to fault, and three crashes began with a backlog. This run had no trace, and the cause is unknown.
The previous commits and 0.1.0 were not run with this command, so it is also unknown whether these changes contribute.

### With 0.3.0

9d3f276 ran the same command to its end three times, on a quiet 32-core VM with at most 0.2% steal time.

| | First run | Second run | Third run |
|---|---|---|---|
| Stalls of the 16 faults, s | 0.5 to 3.4 | 0.4 to 2.7 | 0.4 to 1.7 |
| Stalls above 2 s | 1 | 7 | 0 |
| Stalls of the last four faults, s | 0.6, 1.1, 1.5, 1.4 | 0.9, 2.4, 0.4, 2.0 | 1.1, 0.9, 1.4, 1.7 |
| Longest stall of a rejoin, s | 3.4 | 3.2 | 1.6 |
| Drains of a node as slow | 3 | 2 | 1 |

No request failed, no answer was wrong, and only the paused controllers were evicted while they ran. The stalls no longer grow. The logs were not kept, so it is
unknown which nodes were drained, and whether they were slow.
