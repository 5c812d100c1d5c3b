# A full file system stopped a pool node's slices

**Found by** an independent test of the pool. Another file filled one node's file system, or its capacity included ext4's
reserved blocks. Overwrites failed or hung, and the node could not be drained although the others were empty.

**Cause.** `ENOSPC` was the one commit error that did not count as a stall, so the node kept its replicas. A rebuild
needs a commit on its source too.

**Fix.** A new node's capacity must fit without the reserved blocks. A full file system counts as a stalled disk, so the
node evicts itself, and writes wait for that instead of failing. The error of the last commit does not show the end of
the condition, because an empty commit fits in allocated space. The node therefore stays out until it can allocate
eight segments.

**Not built.** Collection within the space that the file already has. It needs a reserve of allocated segments. If most
nodes' file systems are full, overwrites still get `ENOSPC`.

**Cost.** The node serves no reads while it is out.

**Tests.** `SpaceReclamation.NodeWithAFullFileSystemIsReplacedUntilItHasSpace` and `test_a_capacity_that_includes_reserved_blocks_is_refused`.
