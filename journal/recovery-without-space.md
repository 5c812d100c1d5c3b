# Caches that held more than the pool stayed offline

**Found by** an independent test of upgrades. A 0.1.0 cluster had acknowledged more than its pool could take, and was killed.
After the upgrade its slices were offline until pool nodes were added.

**Cause.** A recovering home served nothing until it had destaged everything. The destage is what merges a retained copy with
the writes that went through to the pool after it was dropped.

**Fix.** If a full pool refuses the destage, the home does that merge itself. It has the replicas reconcile, loads their completion records, and
drops each dirty block of which the pool has a newer version or a deletion. It then becomes a serving home with its dirty blocks.
Reads wait for the new mirror, because a retained copy may lack an unacknowledged write that the home has.

**Cost.** One pool request per dirty block, only in that state. Writes wait, and flushes get `ENOSPC`, until data is trimmed or deleted or a node is added.

**Tests.** `SpaceReclamation.CachesThatHoldMoreThanThePoolServeReadsAfterARestart` and `CopyThatExceedsThePoolServesNoReplacedBlock`.

## With one pool node left

An independent test of the pool restarted the controllers while one of two pool nodes was down. The slices stayed offline for the same
reason, so the same comparison now runs when a base slice has one active replica, after the map has [marked it](sole-replica-loss.md).
It also covers locks, intents and their logged deletions. A newer version on a single replica may be an interrupted write, so it drops nothing there.

To skip the comparison if the pool had been unwritable since the copy's last record would be wrong: a shutdown marker is written to one replica.

With two controllers, the slice then got no mirror. A retained copy resynced only after the home's inherited records had committed, which needs
the pool. If the log has no deletion, the home now sends its headers, and the copy becomes what a former home is after a swap: it keeps those
records as it has them, logged or committed, and takes no older version of their blocks. To commit them on the home instead, since both
caches have them, would bypass a shutdown marker that only the former home knows of.

A mirror that returned during the recovery could have records that the recovering home had dropped. It kept their completion records without their
blocks, so a repeated write could be acknowledged and lost. It now drops them (`ReturningMirrorDropsAWriteThatTheRecoveryHasDropped`).

**Two losses that the first version caused.** An independent test found both on real processes. A write of part of a block merges with the newest logged
record, so a serving home must have none that is older than its block. The simulator's seeds validate a copy in one run of 40, and the new scripts wrote whole blocks.

- A logged trim was not compared with the pool, and zeroed the rest of a later FUA write. A copy with a logged trim is not validated any more (`TrimInAnOldCopyErasesNoLaterWrite`).
- The resyncing copy logged the home's records again, and an interruption left an old one above its newer block. It now skips them (`InterruptedResyncRestoresNoOlderBlock`).

**Still open.** A copy needs the destage after a loss, with a logged trim, or if the pool has a newer version that it cannot drop. A retained copy does not resync while its
home's log has a deletion, which writes across slices leave there too (`RestartedControllerBecomesAMirrorBehindATrim`). That takes a third controller.

**Tests.** `SinglePoolNode.RestartedControllersServeReads`, `RestartedControllerBecomesAMirrorAgain`, `OldCopyServesNoReplacedBlock`,
`WriteAcrossSlicesSurvivesARestartOfAllControllers` and `Resync`.
