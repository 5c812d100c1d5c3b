# Free segments stayed allocated after a restart

**Found by** an independent test of the pool: 409 MiB stayed allocated for 1 MiB of data.

**Cause.** A starting shard assumed that every free segment was a hole, including those that were freed just before the stop.

**Fix.** It keeps them in a list of their own, and punches up to 64 consecutive ones per tick after the usual idle time.
Punching during the start would have delayed it, and changed the file of a node that is not admitted.

**Cost.** One hole punch per tick after each start, for about 4 minutes per free TiB.

**Test.** `PoolFileAllocation.SegmentsThatAreFreeAtARestartAreDeallocated`.
