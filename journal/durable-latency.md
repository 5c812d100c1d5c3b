# The latency of FUA writes and flushes

## Problem and roofline

The log of `vireo-durable` had a p99 of 5 ms even at 50,000 ops/s. One FUA write takes three network round trips, two writes of
12 KiB and two syncs. On the test disk fio needs 111 to 142 µs for a write and its `fdatasync`, and 175 µs with two writers,
because the kernel sends one cache flush at a time. With about 25 µs per round trip, the floor is 250 µs, near twice fio's time.

A trace of the block layer and the scheduler showed what else was on the path:

- The home, the mirror and both pool shards slept between their steps.
- Each disk operation woke a kernel worker and then the shard.
- On ext4 without a journal, many syncs also wrote the inode. In a sparse file fio needed 185 µs instead of 112.

## Each change by itself

The settings were switched within one run, as in [disk-pacing.md](disk-pacing.md). One FUA write at a time, on 1 MiB:

| Median, µs | Sparse file | Zeros written ahead |
|---|---|---|
| Write, then `fdatasync` | 787 | 738 |
| Pool shards poll | 836 | 672 |
| One write with `RWF_DSYNC` | 902 | 623 |
| Both | 852 | **422** |

They gain only together. For `vireo-durable`, "all" is collection reads of 128 KiB, at most 32 slots each of relocations
and of flushes per group, zeros written ahead, and no hole punching:

| The log's p50 / p99, ms | 50,000 ops/s | 100,000 | 196,000 |
|---|---|---|---|
| Before | 1.3 / 6.9 | 1.2 / 9.0 | 1.7 / 13.6 |
| All, twice | 1.1 / 4.9, 1.0 / 3.1 | 1.2 / 5.0, 1.3 / 5.2 | 1.9 / 6.5; 3.7 / 15 after a backlog |
| All but small collection reads | 1.0 / 5.6 | 1.4 / 10.2 | 2.7 / 19.3 |
| All but small relocations | 1.1 / 3.7 | 1.4 / 4.3 | 2.1 / 8.0 |
| All but the limit of flushes | 1.0 / 3.8 | 1.2 / 3.7 | 2.0 / 5.3 |
| All but zeros | 1.2 / 2.6 | 1.3 / 3.7 | 1.9 / 4.9 |
| All, with hole punching | 1.0 / 4.6 | 1.3 / 3.8 | 2.9 / 13.6 |
| All, and polling | 1.1 / 4.8 | 1.1 / 2.7 | 2.0 / 5.4 |
| All, and `RWF_DSYNC` | 0.9 / 5.4 | 1.0 / 2.7 | 1.7 / 5.5 |

The largest part of the tail was collection's reads of whole segments. Two guesses were wrong. Letting FUA writes overtake
flushes gained nothing, and was dropped. Zeros doubled the disk writes at 50,000 ops/s, so only small groups get them.

## Result

`python3 -m performance.durable` on commit 149d684, once per rate, for 7 or 8 s after 10 or 20 s:

| ops/s | p99 of plain writes, ms | The log's p50 / p99 | p99 of flushes |
|---|---|---|---|
| 50,000 | 0.45 | 0.9 / 2.8 | 3.3 |
| 100,000 | 0.66 | 1.4 / 3.4 | 4.3 |
| 196,000 | 1.2 | 1.6 / 4.1 | 5.0 |

Unloaded, on 64 MiB, the median was 648 and 713 µs, against 132 and 142 µs for fio. Why that is above the 422 µs was not
found. The writes reach three pool nodes instead of two, and the final rules for polling and zeros are narrower.

Both targets, 2 ms and twice fio's time, are missed. Under load a write waits for the group in flight and then for its own,
on the slower of two replicas, and a group takes about 0.7 ms on the shared disk. These were not built:

| Option | Obstacle |
|---|---|
| Two groups in flight | Recovery relies on only the last group being torn. |
| Sending a FUA write to the pool and the mirror at once | A new home could cache a block that is older than the pool's. |
| A sole writer names its ranges | See [flush.md](flush.md). It shortens flushes by one hop, and FUA writes not at all. |
