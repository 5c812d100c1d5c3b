# Rollbacks and failovers that could not finish

**Found by** independent model-run tests of partitions, of recovery, and of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rollback that would free most of a full pool failed with `no_space` at each repetition. | It copied in the order of the offsets. | Its [first pass](rollback-to-an-unreadable-snapshot.md) finds the zeros, and their trims come first. The pool frees space in the background, so one repetition can still be needed. | `test_a_rollback_frees_space_before_it_writes` |
| With 255 snapshots, a leftover `rollback-N` made each rollback or failover fail. | The limit was checked before that snapshot was removed. | The check omits what the same version removes. | `ReplicaTest.AFormerSourceAtTheSnapshotLimitIsReplicatedAndFailsOver` |
| After a planned failover, rounds stopped at the limit of snapshots. | Retention counted only replicated snapshots, and a former source's own never expire. | Retention also leaves room for the next round. It keeps at least the newest. | The same |
| After a pool loss that had not affected it, a volume that grew could be neither replicated nor rolled back. | A diff fails in every slice that was lost after its base, also beyond the base's size. | Beyond that size, these commands list the allocated blocks. | `test_a_volume_that_grows_into_lost_slices_is_replicated_and_rolled_back` |
| After an interrupted failover to a former source, `failover_snapshot` was null. | It was shown only for a replicated snapshot. | It names the snapshot of every unfinished rollback. | `test_an_interrupted_failover_to_a_former_source_names_its_snapshot` |

**Cost.** A former source with many snapshots of its own keeps fewer replicated ones than `--keep`. The alternative was to delete its own, which may be the only copies.
