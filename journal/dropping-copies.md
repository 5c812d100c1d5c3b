# Dropping cached copies without blocking

## Problem

A controller that returns after its slices were re-mirrored drops all its copies in one map change.
That walked 10 million slots of a 64 GiB shard in 1.7 s, so the controller was evicted again.

A dropped dirty slot cannot simply wait. It is still in the index, and the cache file names no owner
for it. If the shard gets a new copy of that range and then crashes, recovery would add the old block
to the new copy, and a read would return it.

## Options

| Option | Verdict |
|---|---|
| Drop one copy per iteration | Not built. The map is adopted at once, and a new copy of a range needs the old one gone. |
| A generation in every slot and slice | Not built. It changes the stored format, adds a check to every lookup, and merged slices have two generations. |
| Queue the slot lists by range, and release a range before anything is added to it | Chosen. No format change, and one predictable branch per record. |

Queued slots count as free, so windows and destage pressure see the space at once. An allocation
takes one before it evicts a clean block. A tick releases 1/2048 of the capacity, which empties a full
cache in 20 s and also keeps the simulator's small caches in that state for long.

## Result

At 64 GiB, dropping all copies takes under 0.1 ms instead of 1.7 s, and a tick's batch 2 to 4 ms. A
range that is reused before its turn still costs one slice's walk, about 20 ms. A home shard starts at
most four copies at a time, which bounds how many of those meet in one iteration.

Reading the callers showed a second such step. After a restart or at a stop, every home listed all its
dirty blocks in the same iteration: by extrapolation 64 times 20 ms. Those passes now list 2,048 blocks
and repeat, which is safe because a slice that is being cleaned gets no new dirty blocks.
