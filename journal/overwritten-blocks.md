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

Two full shards could each wait for space for the writes that only the other has. A shard that was short of space therefore dropped
the newest unconfirmed versions beyond half of its unused space, at least 1% of the shard. Memory limited the table to 2^20
versions. [Back-pressure](#back-pressure-instead-of-dropping) has replaced that.

The first version sent the slot numbers too, which a smaller shard refused as malformed, so healthy nodes were evicted. Simulated
pools of unequal capacity showed that, as does `SmallerShardConfirmsTheOverwritesOfALargerOne`.

Cost: about 8% of a pool node's CPU samples under 1 MiB overwrites, and at most 5% under 4 KiB ones, in one profile each of an `-O1`
build on an overloaded machine. Pool nodes now exchange messages under plain overwrites, so a broken link between two evicts one sooner.

Tests: `DamageIsolation.InterruptedOverwriteKeepsTheOnlyIntactCopyThroughGarbageCollection` and
`InterruptedTrimKeepsTheOnlyIntactCopyThroughARestart`. The simulator's exemption is removed.

`SegmentsThatAreFreeAtARestartAreDeallocated` failed after this change. The simulated disk ignored half of all hole punches on
average, while the test requires more than half of the space back. Its disk now performs every punch.

## Back-pressure instead of dropping

The dropping was the last way to lose a block that only one disk had damaged. It existed because of a deadlock: each of two full shards
keeps old versions for writes that wait in the other's queue.

| Option | Outcome |
|---|---|
| Release a version once the peer has read its own copy intact | That copy can be damaged afterward. Not built. |
| A home takes credit from both replicas before it sends to either | It needs a ledger on both sides, and rules for moves, takeovers and retries. A write that its home never repeats would hold credit until the next recovery. Not built. |
| A shard at its limit admits only writes that the peer has | It relies on the home to repeat the same write. Not built. |
| A shard at its limit makes the peer copy what it lacks | Chosen. Homes are unchanged. |

Homes' writes stop at 93% of the usable space, and pulls do not. So a pull always has the log's headroom, and each version that it replaces is confirmed
at once, because its source has replaced it already. The pull is the merge of `kPoolRecover`, which any slice's home may request in any epoch, so it adds no state.
It starts only at the second attempt and while a write waits.

Three cases had relied on the dropping. Each has a rule, and a test in `overwrite_limit_test.cpp` that fails without it.

- A replacement lacks the overwrites from before it was added, and its rebuild can take hours or lack space. It confirms them, and repeats its comparison.
- The versions of an offline slice can take the whole limit. They do not count against a write that is alone.
- After a restart, collection keeps every version whose successor is above the floor, which can be all the garbage. Nobody was asked while no replica was
  in sync, so the merge could wait forever for that space. A shard that is short of space now asks the replicas that it would merge.

At first, the last rule skipped a node that is down if the merge did. That [could lose a block](#releases-before-the-map-records-them).

`WritesThatFillTheFileDuringACheckpointStartAnother` no longer filled the file, because the limit paces its writes. Of 48 combinations of size and disk delay, one
still hangs without its rule, and the test now uses that one.

With real processes, four NBD clients overwrote and flushed a pool of two 64 MiB nodes at 94% of its capacity for 20 s, through a kill of both nodes and of a controller.
In one run they wrote 2,390 MiB without an error, and the longest pass over 10 MiB took 0.9 s. None of 200 seeds from 3000001000 reached the limit, so only the unit tests are known to reach the copy.
The cost for a nearly full shard was not measured.

## Releases before the map records them

A released version is needed if the other replicas become in sync without this one, which then undoes its overwrite. The map allows that until `may_use_sole_replica`
is set. Scripts with real shards on simulated disks damaged A's copies, crashed B and started A first. Four ways to release lost blocks. None was repeated with real processes.

| B released the versions | Lost blocks | Open for |
|---|---|---|
| Before its merge had committed, without asking A, which was down | 64 or 118 of 256, in 4 of 12 runs | One map change |
| Alone, before its mark had committed | 84 of 160 | One map change, or a shutdown's destage |
| When a replacement promised to repeat its comparison | 29 of 32 | The rebuild |
| When it was in sync after a restart, beside a replacement | Not counted | The rebuild |

The only complete replica now proposes that mark when it needs the space, and releases such versions only afterward. Any other replica asks the nodes that are down too.
The cost: if that replica then fails before a second one is in sync, the slice waits for it. Marking at every eviction would impose that on every rebuild.
A new field in `PoolReplica` would let an incomplete replica release too, and storing the table in checkpoints would keep far fewer versions. Both change a format, and were not built.

The first fix deadlocked in 1 of 8 runs that restarted a full shard with its peer down: the merge waited for a few slots, although it stores nothing. Logs that were
filled with kept versions showed three more waits: for the creation of an empty replacement, for workers whose copies wait for space, and for a replacement's confirmation.
`ShardsThatAreFullOfKeptVersionsLoadWithoutANodeThatIsDown` fails without each rule. Such a shard still waits for the absent node if it is not complete and must copy from a replacement.

An offline slice was expected to block the other slices of a full shard. With 85% of a 192 MiB shard live, and 5,285 blocks kept for offline slices, 1,000 of 1,000 writes to the others completed.
A larger shard, whose headroom is the same 3%, was not tried.
