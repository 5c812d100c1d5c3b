# What the slowest requests of a takeover wait for

## Problem

Every home serves again 31 to 54 ms after a crash, but requests [stalled for 215 to 351 ms](where-the-time-goes.md#the-takeover). The targets are 100 ms for a
crash, 250 ms for a pause, and re-mirroring at 2 GB/s with a p99 of 5 ms. **All three are still missed.** Three changes lower the messages or map versions of a takeover, and their effect on the stall is within the noise.
[A fourth](#confirmations-that-bypass-the-backlog) shortened it by a third in a small overloaded cluster, and was not measured at full size.

## Method

Temporary code recorded each request's events in its host and its shards: sent, arrived, held, challenged, logged, answered and read. The tables divide the
time of each fault's 200 slowest requests among those. Switches in shared memory changed the variant between faults.

Each cluster had 8 controllers and 600 hosts on an otherwise idle 32-vCPU VM, and the victim was the home of `vireo`'s log. It returned after 2 s, and the next fault followed 7 to 10 s later.
That was too soon: rebalancing often still ran, and some faults began with a p99 above 100 ms. The caches were not full. A cell lists every fault of its variant.
Eight cores of a machine that was compiling were useless for this, with a p99 of up to 160 ms before any fault.

## The waits

| Wait | Length, ms | When |
|---|---|---|
| The eviction, until the first process has it | 12 to 56, and more with a slow disk | Always. A pause took 88 and 141 ms. |
| One survivor's input, before it reads the request | 30 to 185 | In most faults, and longest on TCP, where connections take turns |
| The same queue again, for a held write's challenge and confirmation | 25 to 160 | A backlog makes evidence old, so more writes conflict. An "in sync" or a swap can add a third turn. |
| A host thread, before it reads the reply | 30 to 150 | With 28 polling threads. Host threads waited for a CPU for up to 237 of 300 ms. |
| The pool's disk, for a write-through | 100 to 390 | In 3 of the first 22 faults, and 8 of the next 30. The median pool write then took 60 to 270 ms instead of 3 to 14. |

With `vireo`, the busiest survivor received 1.05 to 1.75 times the mean from 100 to 200 ms after the fault, against 1.02 to 1.15 before it. The fault with 1.05 had the shortest stall of its series, 88 ms.
So the stall is mostly one shard's backlog. Listing, comparing and publishing copied blocks took about 3% of the shards' time, or 1.1 µs per block.

## First series

Stalls in ms, with four partners and no pinned threads. Each row includes those above it. A * marks a slow disk.

| Variant | 2 shards, 1 GiB, 300,000 ops/s | 1 shard, 4 GiB, 200,000 | 2 shards, 4 GiB, 240,000 |
|---|---|---|---|
| Unchanged | 289, 287 | 130, 311 | 335 |
| Hosts wait for the map, and one node proposes the eviction first | 335 | 297 | 646* |
| No swaps during the repair, and an activation is no conflict (unsafe) | 342 | 324* | 699* |
| Copy threads have `SCHED_IDLE` | 219 | | 120; a pause 273 |
| Copies start after 100 ms, and "in sync" waits 500 ms | 228 | 44; a pause 288 | 144 |
| Nothing writes through (unsafe; the last column lacks the previous row) | 173 | 95 | 142 |
| Instead, nothing is challenged (unsafe) | 288 | | |

## Changes

| Change | By itself, in the simulator (`takeover_cost_test.cpp`, `partner_test.cpp`) |
|---|---|
| After a refused or reset connection, a host waits up to 100 ms for the eviction instead of forwarding, if another controller can announce it. | 1.00 attempts per request instead of 1.11 |
| Homes that wait for a mirror send to the pool together, every 2 ms, unless the pool is idle. The sends and replies had taken a quarter of a shard's time, with half of the slices unmirrored. | 0.13 sends per pool request instead of 0.86, and 4.3 frames per request instead of 5.2 |
| The first plan after an eviction swaps without the homes' reports. | Relief comes one map version sooner for slices that have changed since their last copy. The others never needed a report. |

## Second series

This build pinned shards, and one of them to the CPU that serves the disk's interrupts, which was changed afterward. The first column had up to 6% steal time.

| Variant | 2 shards, 2 partners, 300,000 ops/s | 2 shards, 4 partners, 300,000 | 1 shard, 4 GiB, 220,000 | 2 shards, 2 partners, 4 GiB, 320,000 | `vireo-databases`, 120,000 |
|---|---|---|---|---|---|
| Without the three changes | 370, 635 | 311, 309 | 463, 306 | | 2,001* |
| With them | 243, 594 | 217, 327 | 88, 575* | 752*, 1,181* | 1,556*, 70 |
| Without the direct swaps | 1,005*, 607 | | | | |
| Without the shared sends | 754*, 459 | | | | |
| Copies start after 100 ms | 858*, 672 | 391, 252 | 429, 987 | 569 | |
| A pause | | | 411 | 439 | |

Re-mirroring ran at about 0.4 to 1.2 GB/s, counted from the fault. The victim's return stalled requests for 12 to 1,830 ms, and up to 5.2 s with `vireo-databases`, whose disk
was already slow before two of its faults. No run had an I/O error, a wrong answer or a false eviction.

## Confirmations that bypass the backlog

If a shard's recent replies took 4 ms or more, a host sends each confirmation twice: on its connection, and as a datagram to the socket that mirror traffic uses. That changes no rule.
A confirmation names one challenge and passes the same check of its map version, so the second copy finds nothing to confirm. The connection's copy repairs a loss, and a fast shard gets no datagram.

Six alternating crashes of one of 3 controllers, with 300 hosts at 75,000 ops/s on 8 cores of a busy machine. The two survivors and the hosts were overloaded.

| | On the connection only | Also as a datagram |
|---|---|---|
| From the challenge's arrival at the host until the write is logged: median, ms | 13, 14, 33 | 8, 7, 19 |
| Its 90th percentile | 87, 98, 91 | 22, 26, 69 |
| Longest stall | 728, 853, 892 | 502, 552, 533 |

The cost of the further datagram at saturation was not measured. An "in sync" still voids confirmations: a held write belongs to one activation of its home, and a
further challenge now costs far less than a turn.

## Not kept

- **One proposer first.** It saves seven nodes about 6 ms of CPU time each, but the first process had the map after 16 to 44 ms, against 18 to 42. The fastest of eight is hard to beat.
- **Delayed copies.** The 44 ms of the first series suggested them, and the second series did not confirm it.
- **`SCHED_IDLE`.** It gave the clearest gain, probably because copy threads preempted shards, which pinning now prevents. One batch of a copy thread then took 304 ms, so a repair could starve.
- **Fewer map versions.** A repair's 12 to 20 versions cost a shard about 6 ms, and a host thread 3 ms.

## The early witness

If the syncing copy witnessed new writes at once, nothing would write through. The unsafe row bounds that gain: with a healthy disk it is within the noise. But the design would remove the
waits for the disk, which cause the longest stalls, and no p99 of 5 ms is possible while a quarter of the writes take 3 to 14 ms. It was not built, because it needs at least these rules:

1. The map must retain an incomplete copy as *partial*. Today the old home's retained copy and the pool are complete together. With an early witness they lack the new writes, so a recovery from them would return old data.
2. A recovery needs either the new home's copy, or an older one and every later partial copy. Otherwise the slice is lost, also where today's rules recover it.
3. A partial copy must keep its records across epochs and restarts, and must destage them in order with the locks and intents of the older copy.
4. The pool is no longer a witness of reads, so "clean" and shutdown markers need the partial copy's agreement.

It also breaks the letter of the promise that a slice with one cached copy writes through to the pool.

## What to try next

Keep held writes and the activation's time across an "in sync". Spread the mirrors of one home's hottest slices by load, since the swaps did not even out the survivors within 300 ms.
Then measure with full caches and 30 s between faults.
