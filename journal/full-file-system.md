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

**Still open.** If no other node can take the replicas, overwrites and flushes get `ENOSPC`. Collection would have to work
within the space that the file has, which needs free segments that stay allocated. That was not built.

**Tests.** `test_a_capacity_that_includes_reserved_blocks_is_refused`, and in `SpaceReclamation`: `FlushSucceedsWhileOneFileSystemIsFull`,
`LastReplicaOnAFullFileSystemServesReadsAndRebuilds` and `ReplicasStayInSyncWhileEveryFileSystemIsFull`.
`OverwritesSucceedWhileEveryFileSystemIsFull` is expected to fail.
