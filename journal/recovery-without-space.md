# A recovery that cannot destage keeps its slices offline

**Found by** independent tests of upgrades and of the pool. A 0.1.0 cluster had acknowledged more than its pool could take, and was killed.
After the upgrade its slices were offline until pool nodes were added. So are the slices of controllers that restart while one of two pool nodes
is down. With two controllers, one that restarts then may not become a mirror again.

**Cause.** A recovering home serves nothing until it has destaged everything. The destage is what merges a retained copy with
the writes that went through to the pool after it was dropped. A retained copy resyncs only after the home's inherited records have committed, which needs the pool too.

**Still open.** Three attempts ended the outages, lost data, and were removed. The outages end once the pool has space and a second replica.

## The attempts

1. For a full pool, the home compared its versions with the pool's, dropped the replaced blocks, and served with the rest still dirty.
2. The same ran with one replica, and for copies with locks, intents and logged trims. A resyncing copy logged the home's uncommitted records again.
3. Logged trims were excluded again, and the resyncing copy kept its own log and skipped the records that it had.

An independent test showed four losses on real processes, with only kills and dropped packets:

| Loss | Cause |
|---|---|
| A write of part of a block zeroed the rest of an acknowledged FUA write. | A logged trim was not compared with the pool, and became the base of the merge. Attempt 3 fixed it. |
| Such a write restored an older version of its block. | An interrupted resync left an old record logged above its newer block. Attempt 3 fixed it. |
| A trim across slices was half applied, or a write caused a false loss. | The home undid an intent that it had dropped as unshared. The other retained copy still had it, and won the next recovery. |
| Reads returned data from before an acknowledged write. | The other retained copy was ahead of the home. Its resync replaced a block with an unacknowledged one and dropped that, and it then won the next recovery. |

The last two have one cause, which attempt 1 had too: a home served while another retained copy, which may be ahead of it, stayed valid. A recovery
through the pool drops those copies first. A further attempt must do that too, without leaving acknowledged data in one cache and on one disk or none.

The simulator found none of the four. Only 10 of 400 seeds reached the comparison, each loss needs a further fault right after it, and the
scripts wrote whole blocks.

Two other ideas are wrong because a shutdown marker is written to a single replica: to skip the comparison if the pool has been unwritable
since the copy's last record, and to commit the inherited records that both caches have.

**Tests.** Expected to fail: `SpaceReclamation.CachesThatHoldMoreThanThePoolServeReadsAfterARestart` and `CopyThatExceedsThePoolServesNoReplacedBlock`, and
`SinglePoolNode.RestartedControllersServeReads`, `RestartedControllerBecomesAMirrorAgain` and `WriteAcrossSlicesSurvivesARestartOfAllControllers`.
`TrimInAnOldCopyErasesNoLaterWrite`, `InterruptedResyncRestoresNoOlderBlock` and `ReturningMirrorDropsAWriteThatTheRecoveryHasDropped` failed with attempt 2.
