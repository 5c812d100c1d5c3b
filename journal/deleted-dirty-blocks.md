# A deleted volume kept the caches full

An independent test of the core killed one of two pool nodes, filled the caches through a volume, and deleted it.
Writes to another volume still waited.

**Cause.** Only a destage dropped the blocks of a deleted volume, and it does not start without two replicas.

**Fix.** Each tick visits a part of the shard's index of dirty volumes, and marks the data blocks of deleted ones clean, in
homes and in mirrors. Dropping them in the destage without the pool would not be enough: a mirror releases blocks in the
order of their versions, so one older block of another volume would keep them all.

**Cost.** Up to 32 index lookups per tick.

**Test.** `SinglePoolNode.DeletedVolumeFreesTheCaches`.
