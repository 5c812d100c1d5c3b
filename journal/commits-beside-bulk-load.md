# A light volume's commits beside bulk load

## Problem

The target is 70% of a volume's commits beside any neighbor. It kept [11 to 41%](volume-weights.md#what-remains). **The target is still missed.**

## Trace

Temporary timestamps followed one FUA write at a time through 3 controllers with 256 MiB and 3 pool nodes, on 8 cores of a busy machine whose disk others used too.
Uncached neighbors have 1 GiB. Cells are the mean in µs of one second, and such seconds differ by up to a factor of two.

| Pool | Neighbor | Mirror's round trip | To the pool | Previous group | Own group | Reply | Host and back | Commits/s |
|---|---|---|---|---|---|---|---|---|
| tmpfs | None | 72 | 74 | 9 | 86 | 31 | 80 | 2,840 |
| tmpfs | 4 KiB writes, cached | 224 | 179 | 21 | 169 | 97 | 269 | 1,041 |
| tmpfs | 1 MiB writes, cached | 369 | 183 | 21 | 154 | 141 | 308 | 848 |
| tmpfs | 4 KiB writes | 574 | 347 | 281 | 573 | 246 | 529 | 392 |
| tmpfs | 1 MiB writes | 672 | 436 | 620 | 1,063 | 391 | 671 | 256 |
| Disk | None | 215 | 131 | 18 | 522 | 119 | 177 | 898 |
| Disk | 1 MiB writes | 870 | 382 | 1,430 | 2,820 | 520 | 916 | 143 |
| Disk | 4 KiB reads | 421 | 400 | 659 | 2,860 | 337 | 486 | 192 |

No single queue is the cause:

- A commit needs four event loop iterations of controllers and two of a pool shard, and waits for the current one each time. On tmpfs, 70% leaves
  150 µs for all six. One 1 MiB write is a longer step than that.
- Beside a writer, it waits for half of one group of 130 slots and all of another. A shard had 1,300 to 2,000 blocks of destage in flight, most of which the commit overtakes in the pool, but not on the link.
- Beside a reader, its group of 3 slots takes five times as long, in the device's queue behind 32 reads per pool shard.

Collection was not traced apart from the groups.

## Options, each by itself

Settings were switched each second within a run. Cells are commits/s and the neighbor's ops/s, before and after, as means of the stated number of seconds.

| Change | Neighbor, pool | Seconds | Commits | Neighbor |
|---|---|---|---|---|
| Heavy volumes' budget of 32 KiB instead of 256 | 4 KiB cached writes, tmpfs | 1 | 1,041, 2,222 | 347,000, 151,000 |
| | 4 KiB writes, tmpfs | 1 | 392, 1,220 | 179,000, 85,000 |
| Groups of 64 slots instead of 128 | 1 MiB writes, tmpfs | 2 | 253, 333 | 1,166, 1,182 |
| 64 blocks of destage in flight | 1 MiB writes, disk | 2 | 143, 225 | 424, 304 |
| | 4 KiB writes, disk | 2 | 136, 169 | 109,000, 74,000 |
| **128 blocks of destage in flight** | 1 MiB writes, disk | 2 | 143, 195 | 424, 406 |
| | The same, in another run, medians | 4 and 5 | 123, 142 | 306, 306 |
| | 4 KiB writes, disk | 2 | 136, 161 | 109,000, 91,000 |
| | 256 KiB writes, simulated links of 100 MiB/s to the pool | 0.5 | 14, 102 | 530, 572 |
| **8 reads in flight per volume and pool shard** | 4 KiB reads, disk | 3 | 167, 284 | 120,000, 80,000 |
| | 1 MiB reads, disk | 3 | 241, 253 | 983, 956 |
| 4 reads | 4 KiB reads, disk | 2 | 167, 300 | 120,000, 49,000 |

The two in bold are kept. Both act only beside recent commits, and neither changes what is durable when.

- **Destage.** The limit matters most where the link is the bottleneck, because TCP keeps the order. The simulated volume has 950 commits/s alone. The limit ends when a cache is 73% full,
  a home waits for space, or a slice lacks its mirror. Flushes, overdue passes and background destage keep their own limits.
  The first version gained nothing in the simulator: it applied for 50 ms after a commit, and a delayed commit took 70. It now applies for 500 ms.
- **Reads.** The disk was not saturated at 8, so the reader loses a third. The volume that committed last is exempt, so a lone database keeps its depth.
  After these measurements, new reads of other volumes were allowed to overtake those that wait for this limit.
- **The smaller budget** was the only way to about 70%, and only beside cached 4 KiB writes. It more than halves any heavy volume's rate beside a light one, so it is left to [volume limits](../docs/volume-limits.md).
- **Smaller groups** are nearly free on tmpfs, which has no sync to amortize. On a disk, [32 slots cost 78% of the destage rate](destage.md#write-through-latency), and 64 were not measured.

## What remains

- With both limits, a volume keeps about 16 to 22% of its commits beside an uncached writer on that disk, and 32% beside a reader. Cached neighbors are unchanged, at 30 to 50%.
- A shard that is always busy cannot answer within a fraction of an idle round trip. That needs steps well below 1 MiB, or idle time that the neighbor pays for.
- A pool shard also forgets an urgent write after 50 ms. With many pool shards, one committer visits each less often, and would meet groups of 8 MiB. That was not measured.
- Only shards that see commits limit their destage.
- The simulator's disk has no bandwidth, so the tests use slow links and count reads.
