# The switch of a failback overwrote a volume that was still in service

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three volumes had failed over, and two were failed back with the manual's commands. The last command exited with 0, cut off the third volume's host,
and replaced that volume with the main cluster's outdated one. No snapshot had its writes.

**Cause.** The switch needed `--accept-data-loss`, although it discards nothing. That option applied to every volume of the schedule, and the round deleted its snapshot of the overwritten contents.

**Fix.**

- The manual's switch uses `--switch`, which converts only volumes without a write since the common snapshot. It checks that in a temporary snapshot, so a refusal fails no handle.
- An option without names covers only volumes with the same last common snapshot, which have diverged in one event. Otherwise it needs `--volume`. That also stops the command of 0.4.0's manual.
- The version that converts a volume holds its `rollback-N`. The round releases it only if it equals the base. That covers a write between the check and the conversion.

**Rejected.** Converting unchanged volumes without an option would let a forgotten replicator undo a failover before the first write. Requiring names always would break every failback script, and has no use for a group that failed over together.

**Cost.** A failback keeps the overwritten blocks in the pool until the operator deletes that snapshot. A switch takes one more snapshot and two more scans.

**Tests.** `test_a_switch_overwrites_no_volume_that_is_still_in_service` and `ReplicaTest.AConversionHoldsTheSnapshotOfThePresentContents`.
