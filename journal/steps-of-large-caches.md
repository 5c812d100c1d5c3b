# Steps that grew with the cache

## Problem

The customer has 64 GiB per shard, or 77,000 dirty blocks in each of 128 slices. Several steps of the event loop visited all blocks
of a slice, and a pass by age does so about three times a second per shard. The target is 1 ms per step, and 5 s for a recovery.

## Results

`cache_benchmark --gib 64`, single runs on a shared 32-vCPU VM. It has the metadata of such a shard and no payloads, one volume, and no two blocks in one group of the dirty index.
No cluster with such caches was run.

| Operation | Longest step before, ms | After | All steps after | With `--gib 8`: before; after |
|---|---|---|---|---|
| List a slice | 14.1 | 0.38 | 13.9 | 1.7; 0.35 |
| Mark a mirror's blocks clean | Not measured; one step | 0.67 | 46 | 0.28 after |
| Drop a copy, and release its blocks for a new one | 34.4 | 0.22 | 20.7 | 3.3; 0.21 |
| Drop all copies | 625 | 0.31 | | 47; 0.24 |
| One tick's release of dropped blocks | 4.6 | 0.65 | | 0.52; 0.64 |
| Recover after a restart | 20,800 | 3,700 | | 1,400; 470 |
| Split a slice, unchanged | 18.4 | 21.6 | | 2.0; 2.3 |

**Recovery** waited for cache misses. Prefetching buckets, huge pages for them, and filling one slice's dirty index at a time gave 4.9 s.
Sorting each slice's addresses first gave the rest.

## Listing

A slot leaves its list without telling it, so an iterator cannot outlast a step.

| Option | Verdict |
|---|---|
| A sentinel slot in the list | Every user of the list's ends would have to skip it. |
| Address order, by the dirty index | The mirror's clean version would advance only at a pass's end, and a new copy would insert each block in the middle of its list. |
| Destage the oldest 512 blocks until all are newer than the pass | A block that is always rewritten is never among them, which breaks the promise of the destage age. |
| Continue after the last listed block that is still dirty (chosen) | It keeps 32 bytes per listed block. Oldest first, a rewritten block moves ahead of the cursor, so it is still listed. |

A copy now gets its list in parts, while records already flow. That needed one more rule: a record that is in the copy's log when a list
arrives also makes a fetched block stale. Without it, a fetch undid a trim (`skip_logged_blocks`).

## Dropped slots

They stay in the arena's index until they are released, so a new copy of their range first had to release all. A generation in each slot
would identify them, but is not needed. If a copy's dirty index lacks an address, every dirty slot of that address is a dropped one, and a clean
one is never needed. So an incomplete copy releases or takes back the slots of each address that it uses, and the rest in steps before it is complete.

## What remains

These still visit a whole slice in one step:

- A split or a merge.
- The list for a controller that returns with its cache before re-mirroring has ended. Its copy stays valid for a recovery only because it drops
  all unlisted blocks before the first new record.
- The passes of a shutdown marker and of a nearly full pool, and the release of clean blocks after a pool loss or at a new home of a clean slice.

Dropping a copy also takes time per volume that has dirty blocks in it, which the benchmark does not show.
