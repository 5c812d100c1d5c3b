# Destage, eviction and garbage collection under sustained load

## Problem

`vireo-sustained` ran at 192,000 to 196,000 ops/s with a p99 of 4 s (8 controllers with 256 MiB, 3 pool
nodes with 9 GiB, one shared virtual disk, on a busy machine). In a profile, the pool's threads spent
32% of their samples waiting for a tag in the block layer, inside the submission of reads. Each
operation moved 1.4 blocks to or from the disk, and half of those were garbage collection's. So the
disk was the limit, and the ways to gain were fewer destaged blocks, fewer misses and cheaper
collection.

The machine was shared with compilers throughout, so the comparisons below use counts per operation
where they can. "Model" is a throwaway program that replayed the workload's distribution against one
cache or one log. `docs/pool.md` has the final figures.

## Destage: which blocks

| Policy | Destaged blocks per operation, model | Measured |
|---|---|---|
| In the order in which they became dirty | 0.267 | |
| Each home in turn, its oldest quarter (before) | | 0.278 |
| The homes with the oldest blocks, their oldest 1/4 | | 0.274 |
| The same, 1/8 | | 0.263 |
| **The same, 1/16** | 0.235 for exact LRU | **0.251** |
| LRU with a second chance for rewritten blocks | 0.211 | |
| Blocks that were written once go first | 0.192 | |
| The optimum, which knows the distribution | 0.168 | |

Measured with 64 MiB caches and `--queue-depth 512`, one run each. The guess that taking the homes in
turn was the main loss was wrong: the size of the batch mattered more.

The two frequency-based policies would save another 10% to 18%, and were not built. A mirror frees
blocks by one clean version per slice, so a skipped old block would pin all younger ones there. They
need a notice per block, and the version floor would lag. A `destage_threshold` of 0.7 instead of 0.6
destages 7% less in the model but misses 12% more, which nearly cancels, and leaves less for bursts.

## Eviction

| Policy | Misses per operation, model | With a scan, model | Measured |
|---|---|---|---|
| A clock with one bit, set by reads (before) | 0.071 | 0.089 | 0.077 |
| A clock with a count up to 3, raised by overwrites too | | | 0.068 |
| The same, and the mirror drops clean blocks at once | 0.056 | 0.071 | |
| **The counting clock, after a probation queue of 1/32** | **0.051** | **0.051** | **0.055** |
| The same with 1/16 | 0.053 | 0.054 | |
| The optimum | 0.042 | | |

The scan reads a new block after every third operation. A mirror's clean blocks enter the probation
queue, which is as good as dropping them (0.050) and keeps them for a takeover while there is room.

## Garbage collection

`pool_benchmark FILE --capacity-gib 2 --fill-ratio 0.6`, the third round of skewed overwrites, one run
each:

| Change | Write amplification | MB/s | CPU per block |
|---|---|---|---|
| Before: 8 MiB segments, the emptiest first | 1.87 | 293 | 5.4 µs |
| 1.5 MiB segments, buffers in huge pages | 1.79 | 731 | 3.0 µs |
| 1.5 MiB segments, separate segments for relocated blocks, small pages | 1.76 | 367 | 5.3 µs |
| **All of these, and victims by cost and benefit** | **1.57** | 684 | 3.0 µs |

Huge pages doubled the throughput, which was not expected: on this virtual disk each page of a request
costs. Separation and cost-benefit gain little alone. In the model at 63% utilization, relocations per
block were 0.82 before, 0.72 with separation, 0.81 with cost-benefit and 0.53 with both. The square root
of the age beat the age itself (0.54; at 45% utilization 0.23 against 0.25). A third stream, for old
blocks that are overwritten (0.49) or for blocks relocated twice (0.50), was not worth its code.

Collection still reads whole segments, which is its largest cost. Reading only the live blocks needs a
bitmap of them, and on this disk a random read costs as much as 5 or 6 sequential blocks, so it would
gain only below about 20% live.

## Write-through latency

A single urgent block beside saturating destage and collection, in the same runs:

| Destage and relocation per group | p50 | p99 | Destage meanwhile |
|---|---|---|---|
| 2,048 slots, 8 MiB segments (before) | 15.8 ms | 22.3 ms | 334 MB/s |
| 512 | 3.0 ms | 10.2 ms | 398 MB/s |
| **128** | **0.78 ms** | **3.1 ms** | 396 MB/s |
| 32, with small pages | 0.46 ms | 8.1 ms | 86 MB/s |

Alone it took 0.54 to 0.65 ms, and fio's write with `fdatasync` 0.39 ms. The limit applies only for 50 ms
after an urgent write. Two groups in flight were not tried: recovery relies on only the last being torn.

A shard now has at most 32 reads in flight, so that its thread never blocks in the block layer. That
made no measurable difference to the throughput.

## Index memory

12 bytes per block and the extents' overhead measured 13.7 bytes, over the budget of 12. Each extent now
packs its entries to the widths of its largest slot, write counter and map version: 10.4 bytes in the
same file, with 20-bit map versions and 29-bit counters.

## A bug that the new timing exposed

`PoolRandomFaults` failed at seed 15. A recovery that compared more than one page of extents committed
each page's blocks at once, but the completion records with the last page. If the source was destroyed in
between, an interrupted write survived without its record, and a retry would have applied it again.
Extents that differ only in collected tombstones are enough to fill pages. A recovery now carries its
changes across pages.
