# Clones

## Problem

Twenty virtual machines from one image were twenty full copies, on the disks and in the caches. [Snapshots](snapshot-history.md) could only be read.

## Keys

| Option | Verdict |
|---|---|
| A clone shares its parent's routing keys, so one home has both | No. 1,000 clones that each write their superblock 100 times a second put 100,000 writes on one key, which can be neither split nor combined. |
| Its own keys, and it copies an extent at the first write | No. A write of 4 KiB would store 1 MiB, and each clone would cache its own copy. |
| Its own keys, and its home reads absent blocks from the parent's home | Chosen. A level costs one hop. |

Only the last was built.

## What keeps a deleted parent

| Option | Verdict |
|---|---|
| The snapshot and the volume stay in the map without a name | The plan. Every loop over volumes or snapshots would have to skip them, and a nameless volume would still have a dirty mark, losses and readable snapshots. |
| Each clone lists all its ancestors, and nodes derive the retained cuts | Chosen. No deletion, listing or schedule knows of clones. It costs up to 29 bytes for each level of each clone. |

A block's history must fit one index page of 313 entries. Counting deleted snapshots with clones toward the 256 would make a schedule fail because of
snapshots that no command lists. So they have a limit of their own, 48.

## Decisions

**The parent's home confirms nothing.** A snapshot never changes, and the clone's home has checked the grant and confirmed its own read.

**An inherited read bypasses the memory budget.** Forwarded reads of a clone could fill the budget that their own parent reads need. Its sender bounds it instead.
One window per shard deadlocks in the same way across levels, which `ReadsThroughAllLevelsDoNotDeadlock` shows. So each level has its own.

**A failed parent read returns the request to its host.** The back-off after a failed pool read stops all of a home's pool requests, also those of other volumes.

**A purged parent drops its newest entries.** Otherwise a deleted volume of 1 TiB with one old, small clone would free nothing.

**A full pool refuses a clone's trims late.** Its tombstones are never collected, so 1,000 clones could fill the reserve with index pages. Refusing them from 100% would
end an `fstrim` at its first inherited extent, before it reaches the blocks that it frees. They are refused from 105%.

## The checker

A sector that a clone's read shows with an ancestor's write becomes two facts: a durable write of the clone at its creation, and a read of the parent snapshot.
The existing checks then find a lost tombstone as a stale read, and a wrong parent block as a changed snapshot. Zeros count as inherited unless a trim or a loss may explain them.

## Measurements

A release build with 3 controllers, 3 pool nodes, the agent and fio's NBD engine on 8 cores, on a machine whose other cores were busy. The image had 64 MiB and was cached.

`volume clone` with 1,000 names took 32 to 49 ms in five runs, and 162 ms once with a snapshot that was not durable yet. The clones stored no block.
In `test_clones.py`, reading 40 clones of one image in full reads less than twice its size from the pool.

| Single runs of 3 s | Volume | Level 1 | Level 2 | Level 8 |
|---|---|---|---|---|
| Median of one 4 KiB read at a time | 64 µs | 87 µs | 107 µs | 247 µs |
| 4 KiB reads a second at depth 64 | 78,000 | 97,000 | 80,000 | 43,000 |
| Reads of 1 MiB a second at depth 4 | 3,000 | 1,750 | 1,520 | 530 |
| Longest read through a controller's crash | 24 ms | 25 ms | | 32 ms |

The rate of the volume itself varied from 78,000 to 119,000 between runs, so the second row shows no difference for the first levels.

**The cache of inherited bitmaps** by itself lowers that median at level 1 from 140-167 µs to 81-88 µs, in three alternating pairs of runs. It changed neither rate measurably.
Sharing the replies of equal reads was not measured by itself.

A volume that is no clone tests a flag for each request and each record, and an empty table in the pool. That cost was not measured.

## What failed

- **A rebuild lost a purged parent's blocks,** in 3 of the first 360 seeds. The source listed a block's newest entry, and the purge dropped that entry as soon as the target had stored it. The
  target then took the block for deleted and skipped its history. A purged parent's entries are now all compared as history. All 18 scripts had passed.
- **One of about 1,800 later seeds timed out,** with 20% datagram loss and memory for one request per shard. A read through several levels took about 100 ms of retransmissions, and the
  shard then refused the volume's other reads as stalled. That is [open](../docs/known-issues.md#load).
- The first script for listings of ancestors passed without its rule, because a trim of up to 32 MiB needs no listing.
- The PostgreSQL test first attached both volumes through agents of one host, and the second agent closed the first one's sessions.
