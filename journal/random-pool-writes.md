# Random writes with an index far larger than its cache

## Problem

With 2% of the index cached, a random write took 6.4 slots. The targets were at most 2.5 slots, and three times the rate.
Collection also [read 200 MB/s to relocate 7](database-workload.md), on the disk that commits wait for.

**The target for slots is met. That for the rate is missed, and `vireo-sustained` was not measured at full size.**

## Results

```sh
pool_benchmark FILE --mode uniform --capacity-gib 2 --fill-ratio 0.6 --rounds 6 --index-cache-size 80K
```

The rows are cumulative, and are the last two rounds of one run. The CPUs were reserved, but the machine was overloaded and the disk was shared.
The counts repeat within 3%. The times do not: later runs had 15,000 to 22,000 writes/s for the first and the last row alike, at 33 to 36 and 27 µs.

| Per write | Slots | Relocations | Reads | KiB read | CPU, µs | Writes/s |
|---|---|---|---|---|---|---|
| Before | 6.5 | 2.04 | 1.33 | 33 | 35 | 23,000 to 26,000 |
| Collection reads only live slots | 6.3 | 2.00 | 1.15 | 21 | 32 to 33 | 23,000 to 26,000 |
| Pages have their own segments | 4.3 | 0.80 | 0.99 | 14 | 21 to 23 | 36,000 to 41,000 |
| Page deltas | 2.15 | 0.74 | 1.04 | 14 | 24 to 25 | 35,000 to 37,000 |

The index has only 1,229 pages, so writes in flight share some of their reads. In a larger one, each write and each relocation reads a page.

## Collection reads only live slots

The segment table has a bit per slot, which costs 32 MiB per TiB. A slot can be counted twice: briefly when it is overwritten, and for longer
if a replay restores a deleted volume's extent. Setting and resetting the bit would then hide a live block. So each count flips it, and the bits
are exact if and only if their number equals the segment's live count. Otherwise collection reads the whole segment, as it does after a read error,
before it searches the index for a corrupt header, and while it looks for overwritten versions after a restart. It no longer loads the pages of dead blocks either.

In a file that is 12% full, with skewed writes and the whole index cached, reads fell from 5.0 to 1.6 KiB per write, at the same rate.

`performance.sustained` ran on eight CPUs, with 3 controllers of 64 MiB, 3 pool nodes of 2 GiB, and 50,000 ops/s for 8 s after 15 s. The builds alternated,
and the second has all three changes. The index fits its cache here. Read misses explain 0.11 blocks.

| Two runs each | Blocks read per operation | Requests above 1 ms | p99, ms |
|---|---|---|---|
| Before | 0.30, 0.33 | 13%, 15% | 9.7, 8.7 |
| After | 0.12, 0.14 | 8%, 5% | 5.0, 3.0 |

## Pages have their own segments

A page is replaced long before the blocks beside it, so every segment soon had garbage, and collection moved its blocks. The log now has a third head.
The usable space has no allowance for it, because the capacity of existing files must not fall. So it is closed while free space is short, and pages then go to the main head.

## Deltas

| Design | Slots | Page reads | Decision |
|---|---|---|---|
| A write does not read its page. Operations are queued, and merged at 8 per extent. A prototype without recovery. | 2.2 | 0.17 | Not built |
| A write reads its page, and an eviction stores only the changed entries | 2.15 | About 1 | Chosen |

The first took 16 to 19 µs where the unchanged code took 66, and is the only way to three times the rate. But the directory's digests and block counts
would exclude the queued operations of nearly every extent. A takeover or a rebuild compares those digests, so it would first read every page. A nearly full shard
could not tell an overwrite from an allocation, and the overwritten version would not be known when the other replicas confirm it. A relocation without the page would
trust a slot header, which has no checksum. Each needs a design of its own.

The second changes no invariant. A delta is a snapshot of the extent like a page, with the same place in the replay, and a load verifies the result against the directory's digest.

- The extent itself records its changed blocks in its two mutators, so no caller can forget one. That includes the collection of tombstones, which is not logged.
- A delta names its page, so none is stored while a newer page is being committed, or after that has failed.
- An extent without a summary can get one when it is loaded, without becoming dirty. So a checkpoint lists a delta in an operation of its own, after either kind of listing.
- Deltas take at most twice `index_cache_size`. Their length limit falls from 16 to 0 over the last eighth of that.

Reusing the page reads' aligned buffers gained nothing (28 against 27 µs), although `malloc` had 12% of the profile. The kernel has 40%.

## Costs

The same length of log now holds more writes, and a checkpoint includes the deltas. With `--mode synthetic --capacity-gib 4096 --fill-ratio 1`, one run each:

| | Slots per write, without collection | Worst restart | Heap |
|---|---|---|---|
| Before | 2.94 | 1.7 s | 546 MiB |
| After | 1.13 | 2.2 s | 694 MiB |

16 TiB took 4.7 s before, and was not measured again. It probably misses the target of 5 s now.
Deltas enlarge the reserve for checkpoints, by at most 1 KiB per extent. That is 0.1% of a full extent, and 0.8% of one with 33 blocks.

## What is left

- An extent that may differ between its volume and a snapshot gets no delta, so overwrites in a volume with snapshots still write pages. A delta could hold all versions of each changed block.
- Each write reads a page, which limits the rate.
