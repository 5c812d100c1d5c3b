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

## All changes together

`vireo-sustained` on a machine without other work, alternately, with the command in `docs/pool.md`:

| | Before | After |
|---|---|---|
| ops/s | 220,000, 207,000, 342,000 | 302,000, 207,000, 262,000 |
| Steal time | 13%, 5%, 0% | 9%, 9%, 0% |
| Pool CPU per operation | 8.8, 8.8, 6.9 µs | 4.9, 5.6, 5.4 µs |
| Misses per operation | 0.082, 0.084, 0.082 | 0.059, 0.060, 0.054 |
| Disk blocks per operation, written and read | 1.92, 2.07, 1.73 | 1.53, 1.67, 1.81 |

The CPU time and the misses are clearly lower. A gain in throughput is not shown: the ranges overlap,
and the one pair without steal time favors the old code. The disk's own speed varied by 50% between
runs. Thirty seconds are also too few for cold data to settle in its own segments, so relocations fell
less than in the model.

The suspicion was that the new limits on reads in flight held the pool back. With 128 MiB caches, one
run each, they did not: 357,000 ops/s with 2 segment reads and 32 misses, 388,000 with 8 and 32, 350,000
with 8 and 128 and groups of 512 slots, and 326,000 with 16 and 256.

The controllers' share of the CPU time for destage was not measured by itself.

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

## A rebuild that failed hosts' writes

Killing one of 3 pool nodes whose disks were 65% full gave 1,384 I/O errors in the restart benchmark. The
two others began to replace its replicas and passed the 78% at which homes refuse writes. Replacing a
replica that may return now stops at 74%. The replacements still take new writes.

## Small batches in the background

The age limit destaged one slice at a time, up to 256 blocks in a batch. Encoding them for two replicas
took 400 to 800 µs and sending them as long again, 17 times per second on each shard. That delayed the
shard's own requests and those that it mirrors. The batch size was switched each second within one run
of `vireo` at 170,000 ops/s:

| Blocks per batch | p99, µs | Above 1 ms, median second |
|---|---|---|
| 256 | 2,606 | 7.1% |
| 16 | 1,638 | 5.4% |
| 8 | 1,320 | 3.0% |

An event loop iteration sends one such batch, and the size grows with the number of slices that wait,
so a large cache keeps up. Destage under pressure keeps its large batches.

The pool nodes paid for it at first, in a way that their shards' busy time did not show. Whole
processes' CPU time per request, with deep queues, in single runs:

| | Server CPU, µs | Outside the controllers' shards |
|---|---|---|
| Batches of 8 | 13.1, 13.7 | 3.8, 4.3 |
| Pool shards sleep, since the steady trickle kept them polling | 10.8 | 1.9 |
| A batch has at least 3 blocks per request of an average iteration, which saves syncs | 10.3 | 0.8 |

Three clusters that took 170,000 ops/s in alternate seconds showed no cost of the sleeping (6.6% and
6.5% above 1 ms) and none of 24 blocks instead of 8 (6.2%). The minimum is 16.

## The destage age through moves

Each shard's cursor crossed the key space once per period, with its own phase. A slice that was swapped
every 15 s could evade both cursors, and was still dirty after 180 s. A common phase would need
synchronized clocks, and would not cover an interrupted pass. Each copy now has a deadline, which only
a finished pass advances, and the home sends its followers the remaining time.
