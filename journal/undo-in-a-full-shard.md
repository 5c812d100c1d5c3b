# A full shard could not undo an interrupted overwrite

A test of [kept versions](overwritten-blocks.md) found it. A returning replica at the destage limit never became in sync.

To undo an overwrite, it erases the block and copies the previous version. That copy counted as a new block, for which the shard
had no space. It now counts as an overwrite.

Test: `DamageIsolation.FullShardUndoesAnInterruptedOverwrite`.
