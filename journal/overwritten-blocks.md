# An interrupted overwrite destroyed the only intact copy

The simulator found it with seed 358648, and its checker then excused it. Replica A has a damaged version 1. Version 2
reaches only B, and is undone when B returns. B [searched its log](pool-damage.md) for version 1, but collection or a hole
punch could have destroyed that slot, and an acknowledged block returned `EIO`.

| Option | Outcome |
|---|---|
| Keep old versions until the version floor passes them | The floor lags by the destage age, so a shard would keep 30 s of overwrites. |
| Delay the reuse of whole segments | Random overwrites in flight touch every segment of a small shard. |
| Read each segment before it is freed, and ask the peers then | No state, but a sequential overwrite or a trim would read as much as it frees. |
| Keep each old slot live until the peers have replaced that version | Chosen. |

A shard asks the active replicas in batches, after it has acknowledged the write. Collection moves a kept slot without an
index entry, and the existing search finds it, so the file format is unchanged. `kReplicaFetch` has a new flag.

The table is not stored. After a restart, until each replica is in sync or dropped, only collection frees older segments. It
first adds the slots whose successors are above the floor to the table.

Two full shards could each wait for space for the writes that only the other has. A shard that is short of space therefore drops
the newest unconfirmed versions beyond half of its unused space, at least 1% of the shard. Memory limits the table to 2^20
versions. Beyond those limits the loss is still possible, and `FullShardKeepsEveryOverwrittenBlock` is expected to fail.

The first version sent the slot numbers too, which a smaller shard refused as malformed, so healthy nodes were evicted. Simulated
pools of unequal capacity showed that, as does `SmallerShardConfirmsTheOverwritesOfALargerOne`.

Cost: about 8% of a pool node's CPU samples under 1 MiB overwrites, and at most 5% under 4 KiB ones, in one profile each of an `-O1`
build on an overloaded machine. Pool nodes now exchange messages under plain overwrites, so a broken link between two evicts one sooner.

Tests: `DamageIsolation.InterruptedOverwriteKeepsTheOnlyIntactCopyThroughGarbageCollection` and
`InterruptedTrimKeepsTheOnlyIntactCopyThroughARestart`. The simulator's exemption is removed.

`SegmentsThatAreFreeAtARestartAreDeallocated` failed after this change. The simulated disk ignored half of all hole punches on
average, while the test requires more than half of the space back. Its disk now performs every punch.
