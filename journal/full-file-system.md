# A full file system stopped a pool node's slices

**Found by** an independent test of the pool. Another file filled one node's file system, or its capacity included ext4's
reserved blocks. Overwrites failed or hung, and the node could not be drained although the others were empty.

**Cause.** `ENOSPC` was the one commit error that did not count as a stall, so the node kept its replicas. A rebuild
needs a commit on its source too.

**Fix.** A new node's capacity must fit without the reserved blocks.

**Undone.** 104af18 also counted a full file system as a stalled disk, so that the node evicted itself. An independent test showed
that this was worse than the bug. The node left with the last in-sync replicas, so reads hung. It also stayed out after the volume
that had filled it was deleted. With the eviction gone, the simulator again allows `ENOSPC` for unaligned trims on a full file system.

**Second fix.** The node stays up and drains itself. Three failure timeouts later, each replica that has an in-sync peer becomes
retained, so writes go to its replacement. The others keep serving reads, and a rebuild no longer needs a commit on its source.
Until then writes wait instead of failing. The delay lets the drain's first copies show which other nodes are full too:
if fewer than two failure domains have space, no replica is given up.

A plain drain was rejected, because writes would wait for the whole copy.

**Cost.** Writes stall for about 4 failure timeouts, and the slices have one complete replica until they are rebuilt. Only new replicas show
whether space is back, so a node that stays full resumes and stalls writes again, after a delay that doubles up to 256 failure timeouts.

**Third fix.** Independent tests on real processes found four more failures.

| Failure | Cause | Fix |
|---|---|---|
| One full file system of four gave `ENOSPC` for allocations. | Its commits alternate between failure and success. A home that had seen it as full asked all replicas, and one that was not full concluded that the write was too large. | A shard that could grant the largest write refuses none. Recent `ENOSPC` errors also count as a temporary shortage, which covers small shards. |
| With two of four full, writes hung, if the nodes had started in the last 5 minutes. | The retained replica counted as returning, which postponed its replacement. | `can_rejoin` excludes a full node while two replicas are active. The drain raises the pool epoch, which resumes postponed rebuilds. The replacements of an active full replica are queued first, which has no test. |
| After a clean restart, a quarter of the slices stayed offline. | The full node was named as a replacement, could not store that, and refused the merge's comparison. | It answers as an empty replica. |
| With one of two full, a restart of the nodes or only the controllers left slices offline. | Each merge and load needed a commit on the full node. | A commit that would add nothing may fail. If the replica lacks a write, another merges instead, or it becomes retained. The node is therefore drained as full even without targets. |

A load normally stores `in_sync_epoch`, which keeps the retained replicas' interrupted writes out of later merges. A replica that
cannot store it first merges those replicas, so that hosts see no write as absent that appears later.
Another replica takes over a merge only if it has the same sources.

A retained replica costs redundancy, and its slice's writes wait instead of failing.

**Still open.** If only one domain has space, a dirty slice stays offline after its controllers restart, because its home must destage
first: `DirtySliceServesReadsAfterTheControllersRestart` is expected to fail.
Two full replicas that each lack a write of the other cannot merge: `DifferentReplicasMergeIfBothAreFull` is expected to fail.
If no other node can take the replicas, overwrites and flushes get `ENOSPC`. Collection would have to work
within the space that the file has, which needs free segments that stay allocated. That was not built.

**Tests.** `test_a_capacity_that_includes_reserved_blocks_is_refused`, and in `SpaceReclamation`: `FlushSucceedsWhileOneFileSystemIsFull`,
`LastReplicaOnAFullFileSystemServesReadsAndRebuilds` and `ReplicasStayInSyncWhileEveryFileSystemIsFull`.
The two `FullFileSystem` suites cover the third fix.
`OverwritesSucceedWhileEveryFileSystemIsFull` is expected to fail.
