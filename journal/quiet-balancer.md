# A balancer that moves only what pays

## Problem

A light load on 64 MiB caused thousands of moves, the first seconds of every load were slow, and a
cluster with 2 shards per controller once missed its p99 at 136,000 ops/s, 8 to 18 s into the load.
All figures are single runs on 8 controllers, on 32 vCPUs that unrelated tests shared.

## Causes of needless moves

| Cause | Change |
|---|---|
| A move's gain and its noise margin are both proportional to the slice's load. So a shard that was 7% off gave away hundreds of slices without traffic. | A slice must carry a part of an average slice's load. |
| Synthetic load, which evens out slice counts, was added to a light real load, and compensated for its noise. | A cluster is either idle or busy, with hysteresis. |
| The averages took 10 rounds to reach a new load, while new pieces had theirs at once. | They restart when the total changes. |
| While a split was expected, the other shards evened out among themselves. | They wait. |
| Beside a hot shard all others are outliers, and followed their noise. | A first move needs a larger margin, and so does an underloaded shard. |
| Busy time varies by 15% between seconds, and each step of the slow-core penalty caused moves. | Below 1.2, a shard must be slow for 5 rounds. |

The changes were measured together, not each by itself.

| Swaps and moves | Before | After |
|---|---|---|
| 4,000 ops/s on 64 MiB for 30 s, against release 0.1.0 | 4,052 in 584 map versions | 16 in 6 |
| `vireo` at 136,000 ops/s on 2 shards for 20 s, against 0.1.0, without the fourth and the last change | 1,866 in about 240 versions | 359 in about 75 |
| `PolicyTest.BrieflySlowCoresCauseNoMoves` | 39 | 0 |

In the model, 20 of 25 combinations of skew and size have no move from 30 to 60 s, and the others up to 55.

Splitting after 2 hot rounds instead of 3 would end the onset a second sooner. Pieces were then split
again, and three policy tests failed, so it was reverted.

## Why a second shard sometimes gained nothing

With release 0.1.0 and 2 shards at 136,000 ops/s, shards were 46% busy, so capacity was not the limit.

| Second | 6 | 7 | 8 | 9 | 10 | 11 | 13 to 18 | 19 |
|---|---|---|---|---|---|---|---|---|
| Map versions | 29 | 0 | 22 | 0 | 0 | 12 | 0 | 15 |
| Steal time, in vCPUs | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.3 | 0.9 to 1.1 | 0.6 |
| Requests above 1 ms | 7.2% | 0.1% | 4.4% | 0.5% | 0.5% | 2.2% | 1.6 to 2.7% | 5.0% |

Either a dozen map versions or 3% of steal time fails a second, at any utilization. Operations were within
1.03 of the mean before the bursts at 11 and 19 s, and busy time up to 1.14, which points to the slow-core
penalty. With 16 shards the log is also 1.2 shares instead of 0.6, and 6 slices are split instead of 3.

## Why the first seconds are slow

| Suspect | Finding, with `vireo` at 250,000 ops/s |
|---|---|
| The log | Its home has 1.5 to 1.7 times the mean operations, and is 95 to 100% busy, until its pieces leave after about 4 s. |
| Map versions | 20 to 35 in those seconds. |
| Datagrams | 10,000 retransmissions in the first 0.6 s. |
| Dirty marks | The prefill goes through to the pool, and takes 3.3 s against 0.8 s in 0.1.0. Write-through ends 0.4 s into the load. |
| Page faults | Not a cause: fewer than 150 per second over all controllers. |
| Connections | Not a cause: all are open before the prefill. |

## Balance and latency with the final policy

Single runs of 20 s with 600 hosts, in which the hot spot's home crashes after 10 s. Ratios are of host operations per second.

| Load | From 5 s on | After the crash | p99 while it balances |
|---|---|---|---|
| `log-hot-spot`, 232,000 ops/s | 1.03 | 1.06 | 0.62 ms |
| `narrow-hot-spot`, 150,000 ops/s | 1.08 | 1.05 | 0.93 ms |

Under `vireo` at 232,000 ops/s, creating and deleting 3,000 volumes, at once or 100 at a time, gave a p99 of at most 0.92 ms per
second. The first second of each of these loads, before any move, had 2.8 to 9.4 ms.

## At 220,000 ops/s

Single runs on an idle 32-vCPU VM, with two partners per shard: `performance.tail_latency --rate 220000`, and
`performance.balance --rate 220000 --hosts 600 --threads 8 --cases log narrow-1m --duration 10 --windows`.

| Period | Requests above 1 ms | p99 | Ratio from 5 s on |
|---|---|---|---|
| The first 4 s of `vireo` | 1.0% | 2.0 ms in the first second, then at most 0.92 ms | |
| The first 10 s of `log-hot-spot` | | 0.59 ms | 1.03 |
| The first 10 s of `narrow-hot-spot` | | 193 ms | 1.08 |
| 6 s from a rejoin with an empty cache | 2.6% | Up to 1.7 ms per second | |
| 2 s from the creation of 3,000 volumes | 1.8% | 2.9 and 1.1 ms | |
| The second of their deletion | 0.7% | 0.75 ms | |

The narrow hot spot offers one shard 85,000 ops/s until its pieces have moved. The two seconds before the volumes' creation
also had 1.2% above 1 ms. At 150,000 ops/s the rejoin stays within 0.84 ms. The rejoin and the creation were not traced.
