# Tombstones deadlocked a full pool

**Found by** an independent test of the pool. After 100,000 small trims, a full pool with two base slices took no more
writes, also after a restart. A test of the core lowered the capacity by 11% with trims behind one dirty block.

**Cause.** A tombstone stays until its base slice's version floor passes it. The home of a split slice sent no floor, one
dirty block held the floor back until its destage, and nothing limited trims meanwhile.

**Fix.** Every home sends its floor, and the pool shard takes the lowest of a base slice. An idle home first raises its
write counter to the shard's newest deletion. Once tombstones take 1% of the file, the shard has its homes destage and
send floors. New trims wait at 10%, or at 3% in a full shard. A trim that is older than a stored one always passes,
because it holds the floor below that one. Storing a floor per slice would have changed the log format and the digests.

**What failed.** Stopping all new trims deadlocked a random simulation: a lock held the floor back, and its intent waited
behind a trim. Above the limit, one write per 100 ms therefore passes.

**Cost.** A flood of small trims runs at the speed of collection, and causes early destage. An offline slice can make
trims of its pool shards slow once the limit is reached.

**Tests.** `SpaceReclamation.TrimsOfASplitBaseSliceDoNotUseUpTheCapacity` and `FloorOfOneSliceSparesTheDirtyBlocksOfItsNeighbor`.
