# A light volume beside a heavy one

## Problem

[Credits](scheduler.md) divided 100 ms of a shard's work fairly. That prevents a collapse, but a light request still
waits for three event loop batches, and one deep queue made each several milliseconds long.

The light volume has 1,000 reads and 1,000 writes per second on 16 MiB, and a p99 of 0.3 to 0.6 ms alone. Caches have 256
MiB. "Uncached" neighbors use 2 GiB. Each figure is one run of 1.5 s on a 32-vCPU VM, so a p99 rests on 15 requests.

## Options

On 3 controllers. Each cell has the light volume's write p99 in ms, and the neighbor's ops/s.

| Change | 4 KiB, depth 2,048, cached | 1 MiB, depth 32, cached | 1 MiB, uncached |
|---|---|---|---|
| None | 11.2; 460,000 | 3.6; 2,878 | 14.3; 1,049 |
| 128 or 256 KiB in transit, plus what waits in the shard | 3.9; 487,000 | 3.3; 2,984 | |
| The same, and destage in steps of 64 blocks | | | 7.6; 1,137 |
| 128 or 256 KiB in all | 0.8; 455,000 | 1.9; 2,466 | |
| The same, and destage in steps of 64 blocks | | | 4.9; 1,137 |
| In steps of 32 blocks | | | 5.0; 1,113 |
| **256 KiB, steps of 32, and fewer searches for dirty homes** | 1.1; 376,000 | 1.4; 2,845 | 3.0; 1,141 |

- Credit for waiting requests lets the mirror link's queue grow, so heavy volumes get none. Volumes below 32 MiB/s keep it,
  so that their waits for the pool stop nothing else.
- The search for homes to destage took over 5% of a shard, because a sequential writer leaves few homes dirty, and a
  search took only an eighth of those.
- Only writes above 64 KiB were throttled before a cache filled. Smaller ones brought the caches to 76 to 78% on average, and
  the light volume's write p99 to 74 to 100 ms. Those of heavy volumes are now throttled too.
- A minimum credit of 4 KiB per flow lowered `vireo` at saturation to 363,000 ops/s, against 574,000, probably because its log
  is heavy and has 600 flows. With 32 KiB it is 585,000, and 545,000 without the limit. 8 deep hosts get 937,000 and 905,000.

## Result

Read and write p99 in ms.

| Neighbor | 3 controllers, before | After | 8 controllers | 8, light volume read before, balancer paused |
|---|---|---|---|---|
| 4 KiB writes, cached | 11.1, 11.2 | 1.2, 1.1 | 1.0, 0.8 | |
| 1 MiB writes, cached | 3.8, 3.6 | 1.6, 1.4 | 2.0, 1.8 | |
| 1 MiB writes, uncached | 14.6, 14.3 | 3.6, 3.0 | 7.1, 2.1 | 2.3, 2.4 |
| 64 KiB writes, uncached | 23.5, 23.0 | 4.2, 2.1 | 11.8, 1.4 | 1.5, 1.7 |
| 4 KiB writes, uncached | 27.1, 27.5 | 36.8, 4.6 | 11.1, 2.2 | 2.2, 3.5 |
| 4 KiB reads, uncached | 19.8, 0.6 | 4.4, 0.6 | | 1.6, 1.5 |
| 1 MiB reads, uncached | 26.1, 2.3 | 4.7, 1.2 | | 1.6, 1.8 |
| 8,192 writes across one extent boundary, at 6,000 ops/s | 0.7, 0.3 | 0.6, 0.6 | | |

The uncached 4 KiB writer fell from 220,000 to 137,000 ops/s on 3 controllers.

## Sharing clean space

A neighbor's scan passes through the probation queue in milliseconds, so a light volume's blocks never had a second use.

| Option | Result |
|---|---|
| An equal share per volume | Not built. It gives the coldest of 3,000 Zipf volumes as much as the hottest. |
| No eviction below a fixed size | Not built. It has a cliff at that size, and idle volumes keep their blocks forever. |
| Protect a volume with less than half the blocks of a random block's volume, while that one has 1/16 of the cache | Chosen. A sum of squares gives it in constant time. Protected blocks bypass probation, and age 16 times more slowly. |

On 3 controllers, misses among the light volume's 2,500 reads fell from 2,039 to 0 beside 1 MiB writes, and from 1,665 to 0
beside 4 KiB writes. `performance.neighbors --cache-size 256M --duration 3`, on 8 controllers of an idle 32-vCPU VM, one run,
before the pool let misses overtake destage:

| Neighbor | Read p99, ms | Write p99, ms | Its ops/s |
|---|---|---|---|
| None | 0.80 | 0.72 | |
| 4 KiB writes on 64 MiB | 0.49 | 0.48 | 383,000 |
| 1 MiB writes on 64 MiB | 1.3 | 1.4 | 2,275 |
| 4 KiB writes on 2 GiB | 3.3 | 3.2 | 179,000 |
| 1 MiB writes on 2 GiB | 3.5 | 3.1 | 513 |
| 4 KiB reads on 3 GiB | 10.5 | 0.90 | 111,000 |

Beside the writers, reads and writes are now equally slow, which points to the shards' time and not to misses. The last
row's reads were not traced.

## `vireo` beside a bulk writer

`performance.tail_latency --rate 150000 --scenarios bulk-writer` had a p99 of 1 to 5 ms for 5 s, and then of 60 ms to 3.8 s.
Release 0.1.0 reached 277 ms. [The plot](tail-latency.svg) has that run, whose log was not kept. These are single runs on a shared machine, at 80,000 ops/s with 512 MiB caches unless noted.

| Design | Misses per second | Longest write |
|---|---|---|
| Only clean blocks count for a volume's share, two runs | 1,300 to 2,900 | 14 and 16 ms |
| Also "Destage large writes first under pressure" (reverted) | 1,200 to 1,900 | 366 ms |
| Dirty blocks count too, and from 73% of the cache bulk writes get 1/16 of the destage rate; 150,000 ops/s, 1 GiB | 8 to 157 | 3.4 s |
| The same, with [a higher minimum for a drain](slow-nodes.md#noisy-machines-packet-loss-and-full-caches) | Not measured | |

The first guess was that destage in the order of age displaces the small volumes. But the writer's blocks are mostly
dirty, so it did not count as dominant, and the others' clean blocks were evicted. In the third row, the long waits followed a wrong drain.
The lower rate for bulk writes was not measured by itself.

## What remains

- A 1 MiB write is one step on its home and one on its mirror, which alone gives 1.4 to 2 ms.
- Dirty space and destage are not divided among volumes, and a moved slice loses its clean blocks.
- A heavy volume with hundreds of hosts has 32 KiB for each.
- The limit is fixed. With a round trip of 2 ms, it would allow a heavy volume 64 MiB/s per shard while a light one is active.
  That was not measured.
