# Replication ignored the pool losses of a clone's ancestors

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A failback onto a clone whose parent had lost slices copied nothing, and the volume returned `EIO` after the switch. From such a clone, every round failed even with `--zero-lost-data`, which stopped its whole schedule.

**Cause.** `has_pool_loss_since` examined only the volume's own slices. No acceptance covers inherited ranges, so their reads fail in later snapshots too.

**Fix.** The predicate includes the slices of the ancestors, so such a target gets a full copy, such a source needs `--zero-lost-data`, and a rollback refuses the snapshot.
With that option, the copier reads a failing extent of a lost range block by block, and sends zeros for the blocks that fail. The clone's own later snapshots still inherit the loss,
so a round whose base in the target is such a snapshot also copies the lost extents. No state is stored: a replicated snapshot from after the loss has them.

**Rejected.** `recover` could trim the lost blocks. That would race with the hosts of a clone that has no loss of its own, and turn their errors into zeros.

**Cost.** 256 sequential reads for each lost extent of a full copy. A block of the clone's own that is damaged inside such an extent also becomes zeros.

**Tests.** `test_a_failback_replaces_the_blocks_that_a_parent_has_lost` and `test_a_clone_is_sent_with_zeros_for_the_blocks_that_its_parent_has_lost`.
