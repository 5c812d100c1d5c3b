# A rollback destroyed a readable volume, and could not finish

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A clone's snapshot inherited a block that the pool had lost. The rollback overwrote 768 of 1,024 blocks, and then failed with `EIO` at each repetition. A damaged block in any snapshot had the same effect.

**Cause.** The command deleted its snapshot of the discarded contents, and began to write, before it knew that it could read its source. Its check for losses ignored ancestors.

**Fix.** The command first reads every range that it will copy. If that fails, it reopens the volumes, unless one was closed or had an unaccepted loss before: the closing has accepted that loss.
The [check for losses](losses-of-a-clones-ancestors.md) includes ancestors.

**Rejected.** Keeping `rollback-N` until the end needs space for both states, and a repetition would replace it with the half-restored volume.

**Cost.** The changed blocks that have data are read twice. A refused rollback has still failed the older handles, because only the closing fixes the ranges to read.

**Test.** `test_a_rollback_to_a_damaged_snapshot_changes_nothing`.
