# A snapshot's blocks in the caches, their reads and their space

## Problem

The pool keeps the [older versions](snapshot-history.md) that snapshots need, but a write-back cache replaced a dirty block before
the pool ever saw it. A cut destages nothing, so at that moment up to 80% of every cache is in the snapshot and on no disk.

## Where a replaced dirty version stays

| Option | Verdict |
|---|---|
| Hold the overwrite until its predecessor is destaged | No. The first write of each dirty block would wait for two disks, and for ever while the pool is down. |
| A table per slice, by address and version | The plan. Splits, merges, dropped copies and recovery would each have to move, clear or rebuild it. |
| The same hash chain, dirty list and dirty index, with another state | Chosen. Preserving is one store of the slot's tag. |

A lookup already loads the slot's state, so skipping a preserved slot costs one comparison after a matching address. Clean versions,
version floors, dirty marks, markers, splits, merges and cache images needed no change. The dirty index became a multiset. A block has at most
257 slots in its chain, and only if 256 cuts and overwrites fall within one destage age.

**Preservation precedes the rest of a commit.** The plan was that a recovery, which has no map, preserves every version that it
replaces. That would change what volumes without snapshots recover. Instead, a commit first preserves all that its record replaces. A
record that is partly committed then needs no map, and any other commits after the admission. After a kill in between, a block may have
only a preserved slot. No such copy serves: it destages everything, or takes its states from a home's list.

**A slice copy carries the state,** in one bit of the list and one flag of a record. The copy cannot infer it, because the successor may
be a trim or a clean block, of which the list has nothing.

**A repair asks the pool for the block in its oldest snapshot.** A read of the volume returns the newer version. That proves nothing
about a preserved one, and hides an intact copy in the history. The same read also answers whether the version is still needed.

The first version asked that only in a recovering home. In seed 4000002192 a snapshot was deleted, the other copy dropped the preserved version,
and the home reported its own damaged one as a lost write, which failed a flush. It was one of two failures in the first 1,500 seeds. The other
was a repeated FUA trim in a full file system, which shares the `ENOSPC` of its flush also without snapshots.

## Reads

Within a home, a snapshot is another volume ID: the cut is in its high 30 bits. It therefore overlaps no lock, record or pool read of
the volume, and its clean blocks and combined reads need no table of their own. The plan masked those bits in every routing key. Only a
split derives a key from a clean slot, so only that does.

Snapshot reads are confirmed like any others. Their data cannot be stale, but the host's grant can.

## Space

A shard that is not full reserves a block for every write, so only the checks of a full one changed.

| Case | Rule | Rejected |
|---|---|---|
| A cut between a check and its write | The write repeats the check. | Clearing the verdicts of all waiting requests at each cut, which visits every queue |
| A cut between a check and its intent | The intent is undone, as at a takeover, and the host repeats the write. | A second check under the locks, which is a new phase with the same race |
| A trim of part of a block | It is checked like a write, unless only zeros remain. A longer one checks its two edge blocks. | Checking the whole range, which fails for any unallocated block |
| A duplicate without a mirror | It waits until the shared block is clean or mirrored. | Writing it again, which allocates for a request that may no longer fail |

The two edge blocks of a trim across slices have no reservation, and a cut may follow their check. They are written through, and so
may use the 12% of a shard above its capacity.

## The checker

Each read of a snapshot is moved into the interval of its creation, and starts after the invocation of every write that any volume of the
group shows. The register check then finds a missing predecessor as a stale read, without a search for the instant. Zeros name no
trim, so a trim does not move that start. Two further checks merge all reads of a snapshot: they must agree, and show each write whole.

The seeds from 4000000000 on repeat the four kinds of fault schedule with snapshots, so no earlier seed has changed.

| Disabled rule | Failed seeds |
|---|---|
| Preserving at an overwrite | 10 of 30 |
| Preserving at a trim | 3 of 30 |
| The state in a slice copy | 2 of 30 |
| Odd versions for earlier intents | 9 of 30 |
| Even versions after a cut | 8 of 30 |
| Either half of the gate | 0 of 40, even with a chain of dependent writes through half of the cuts. Only the scripts test it. |
