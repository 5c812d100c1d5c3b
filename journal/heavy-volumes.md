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

## What remains

- A 1 MiB write is one step on its home and one on its mirror, which alone gives 1.4 to 2 ms.
- Clean cache space is not divided among volumes. A neighbor evicts blocks that were used only once, and the last column
  suggests that the slow reads are their misses, behind the neighbor's destage in the pool.
- A heavy volume with hundreds of hosts has 32 KiB for each.
- The limit is fixed. With a round trip of 2 ms, it would allow a heavy volume 64 MiB/s per shard while a light one is active.
  That was not measured.
