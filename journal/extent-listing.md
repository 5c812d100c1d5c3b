# Trims and queries of holes

## Problem

Extents are hashed to slices, so a trim sent one request per MiB, and each wrote a tombstone to two
disks. In 0.1.0 an empty 16 TiB volume took 188 s and wrote 5.7 GiB. An unaligned trim of up to 32 MiB
was sent as a write of zeros.

## Options

| Option | Result |
|---|---|
| A range tombstone in every slice | Not built. It is 4,096 durable records per request, and a new record type in the cache, the log, the digests and the rebuild. |
| A listing that follows moving slices, as a flush does | Not built. It waits for slices outside the range, and needs the flush's retry state. |
| A listing that names every extent after any fault or change | Chosen. A superset is always correct, and an abandoned listing costs at most 1,022 requests. |

An unaligned trim is now an intent whose edges are parts of one block. An edge that leaves only zeros
deletes its block. 100 trims of 16 MiB from sector 63 leave an empty volume sparse.

## Result

One run on one machine: 8 controllers, 3 pool nodes, 4,096 slices, and another volume with 20,000 extents.

| Empty 16 TiB volume | Time |
|---|---|
| 8,192 NBD trims of 2 GiB, one at a time | 5.5 s |
| `nbdinfo --map` | 5.1 s |
| `volume delete`, which is one query | 0.07 s |

Each listing visits every slice, so 0.68 ms per request does not depend on its length.

## What the list must include

- Dirty blocks, collected *before* the pool is asked. Otherwise a destage hides a block from both.
- Logged records. One replica may have applied a trim that a read does not see yet.
- Everything, if an epoch has changed. A slice may have moved to a shard that had already answered.
- For a trim, everything unless each base slice has two replicas that take writes and none was
  destroyed. A skipped extent is not made durable. Long trims are therefore slow during such a rebuild.
