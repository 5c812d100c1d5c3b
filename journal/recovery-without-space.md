# Caches that held more than the pool stayed offline

**Found by** an independent test of upgrades. A 0.1.0 cluster had acknowledged more than its pool could take, and was killed.
After the upgrade its slices were offline until pool nodes were added.

**Cause.** A recovering home served nothing until it had destaged everything. The destage is what merges a retained copy with
the writes that went through to the pool after it was dropped.

**Fix.** If a full pool refuses the destage, the home does that merge itself. It has the replicas reconcile, loads their completion records, and
drops each dirty block of which the pool has a newer version or a deletion. It then becomes a serving home with its dirty blocks.
Reads wait for the new mirror, because a retained copy may lack an unacknowledged write that the home has.

**Cost.** One pool request per dirty block, only in that state. Writes wait, and flushes get `ENOSPC`, until data is trimmed or deleted or a node is added.

**Still open.** A slice that has an unfinished trim or write across slices, a loss, or one replica in sync still needs the destage.

**Tests.** `SpaceReclamation.CachesThatHoldMoreThanThePoolServeReadsAfterARestart` and `CopyThatExceedsThePoolServesNoReplacedBlock`.
