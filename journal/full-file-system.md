# A full file system stopped a pool node's slices

**Found by** an independent test of the pool. Another file filled one node's file system, or its capacity included ext4's
reserved blocks. Overwrites failed or hung, and the node could not be drained although the others were empty.

**Cause.** `ENOSPC` was the one commit error that did not count as a stall, so the node kept its replicas. A rebuild
needs a commit on its source too.

**Fix.** A new node's capacity must fit without the reserved blocks.

**Undone.** 104af18 also counted a full file system as a stalled disk, so that the node evicted itself. An independent test showed
that this was worse than the bug. The node left with the last in-sync replicas, so reads hung. It also stayed out after the volume
that had filled it was deleted. With the eviction gone, the simulator again allows `ENOSPC` for unaligned trims on a full file system.

**Still open.** A full node must keep serving reads and rebuilds without a commit, and collect within the space that its file has.

**Tests.** `test_a_capacity_that_includes_reserved_blocks_is_refused`. `SpaceReclamation.FlushSucceedsWhileOneFileSystemIsFull` is expected to fail.
