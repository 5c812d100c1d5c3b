# Histories in the pool's index

## Problem

A backup of a volume pauses its database for the whole copy, because there are no snapshots. A snapshot can be a
threshold on write versions, which already contain the map version. The pool must then keep a replaced version
while a snapshot needs it, through restarts, collection, repairs and rebuilds, at no cost to other volumes.

This entry covers the pool alone. [Another one](snapshot-blocks.md) covers the caches, reads and space.

## Options

| | A layer per snapshot, with its own extents | Older versions in the extent's index (chosen) |
|---|---|---|
| A read of the volume | Searches the layers | As before |
| Memory at 4 changed blocks per extent and snapshot | Each small extent stays in memory | A summary per extent |
| Deletion | Merges layers, whose IDs are in the slot headers | Drops index entries |

Only the second was built.

## Decisions

**Pruning compares an entry with the next one that stays.** Comparing neighbors is the same while a block's
versions enter the snapshots in order. If a fault broke that order, only this form still bounds a block's history
by the number of snapshots, on which the page format relies. Cuts do not overlap, so the test is a binary search.

**The pages' ranges are a function of the entries.** The extent is halved until each range fits. That needs no
code for splits or merges, and a page is rewritten only if its range or one of its blocks has changed. Pages are
at least half full only for evenly spread histories: two neighboring blocks with 256 entries can take 9 pages.

**A write in progress invalidates the pages that it replaces.** Otherwise a second write of the extent, planned before the
first commits, could name a page that the first then frees.

**Only operations of volumes with snapshots wait for the map.** Making the whole replay wait would change the
capacity that a node reports at its admission, also in clusters without snapshots. So those puts and deletes have their own
types. A waiting extent is installed by its first load, and not by the first map: 500,000 small extents in one step would
get the node evicted.

**An erasure stores the entry below it again.** The plan was that erasing the newest entry promotes its predecessor.
That loses acknowledged data:

1. A replica has version 1, a snapshot, and an interrupted write of version 2. A catch-up erases version 2.
2. The snapshot is deleted, and the node restarts before a checkpoint.
3. The replay prunes with the new map, so version 2 drops version 1, and the erasure leaves nothing.

The same happens within a history. Erasing the whole block and copying it again is no fix either: until that ends, the
retained replica may be the only other copy of the history.

**An overwrite is confirmed by retention, not by a higher version.** A late write can drop a version on one
replica while the other has only a still newer one, and so still needs it.

**Scrubs and comparisons prune first.** Replicas prune at different times. The randomized test (seed 122) found a scrub that
reported two unrepairable blocks, and passed with this rule: a peer cannot repair what it has dropped.

**A scrub repeats an extent whose repair it could not store.** In seed 5017, collection moved a damaged block between the scrub's
read and its repair. The scrub ended with the block still damaged, and the other disk was replaced before the shard's own retry. That did
not depend on histories. Collection can still move a damaged block while its repair commits, and the shard then repairs it again
within a failure timeout.

**A tombstone without older data is collected from a history too.** At first such tombstones went only with their snapshot, and
did not count toward the limit on trims. An independent test trimmed 2 GiB of an empty volume after each snapshot. A tombstone that the next trim
replaced before its collection then stayed, and kept all later ones. After ten rounds their index pages had taken the whole capacity of 147 MiB, with
8 MiB stored, and trims hung. Now the capacity is back after one round. A collection leaves the same entries as one just before the next write, so
repairs and rebuilds needed no new rule. While only one replica has collected, each comparison lists that extent.

Tombstones above data still stay, one per snapshot and block. They add at most one entry per stored block between two creations, and a full pool refuses the next.

## Measurements

All runs shared a machine with a load average of 60 to 90, so the rates are rough.

### Volumes without snapshots

With the two longer request structures added to the previous commit, seed 3000000011 of the simulator has the same event hash
before and after, and seeds 1 to 24 have the same 10,947,626 events.

`pool_benchmark --capacity-gib 1 --fill-ratio 0.6 --rounds 1 --index-cache-size 128K`, with both builds running at the same time.
Medians of five runs, and their ranges:

| | Before | After |
|---|---|---|
| Filling | 861 MB/s (778 to 1,054) | 856 MB/s (785 to 986) |
| Skewed overwrites | 424 MB/s (386 to 444) | 414 MB/s (386 to 437) |
| Their CPU time per block | 4.04 µs (3.94 to 4.25) | 4.24 µs (4.07 to 4.45) |
| User time, mostly for trimming 2^20 extents | 10.3 s (8.5 to 10.4) | 10.0 s (8.5 to 10.8) |

The CPU time per overwrite was higher in all five pairs, and in two of five earlier ones. Profiles show no function that differs. The
user time was 9% higher until a checkpoint no longer looked up each small extent twice.

### A volume with snapshots

`pool_benchmark --mode snapshots` overwrites 4 blocks of each extent after each snapshot. Single runs:

| 256 extents, uniformly random blocks | No snapshot | 1 | 256 |
|---|---|---|---|
| CPU time per write, with the whole index cached | 2.5 µs | 3.3 µs | 5.0 µs |
| The same with a cache of 64 KiB | 3.6 µs | 6.0 µs | 44 µs |
| Slots written per block, with that cache | 1.4 | 1.9 | 3.1 |
| Lookups a second for reads of the volume, with that cache | 68,000 | 58,000 | 63,000 |
| Deleting all snapshots, with that cache | | 0.10 s | 0.17 s |

With 1,024 extents, the first version took 42 µs per uncached write with one snapshot, against 12 µs with none, and a third of the lookups: a load pruned and
hashed all 256 blocks. It now scans only the history.

## Missing

- **A write loads all history pages of its extent,** and so does a snapshot read. One page per block would do, and the
  format has each page's range for that. It needs deferred operations, residency and failed loads per page. Until then, uncached writes
  get slower with the history's length, and the longest history, of 256 pages, is decoded in one step. On idle cores, a write with a cache of 64 KiB takes
  7.0 µs with one snapshot and 20.7 µs with 256. The profile is flat: pruning has 10%, and decoding 6%. A write in version order could append to a
  short history in the extent's own page and load no other. But the confirmation of each overwrite, relocation and checkpoints all require a whole extent.
- **A damaged late write** that only the source of a catch-up has is stored as damaged. A newest entry would be undone instead.
