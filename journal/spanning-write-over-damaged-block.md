# An acknowledged write into a damaged block was never readable

An independent test of the clients wrote 1,024 bytes across two slices, half of them into a block that was damaged on both
disks. The write and a flush succeeded, and the read failed. Within one slice, such a write is refused.

A part cannot fail, so it stored its sectors in the block and left it marked as damaged. The coordinator now checks each partly
covered block before it stores the intent, and refuses the write with no effect. A repeated request gets the same answer,
which an error from the part alone would not give. If the damage shows only after the check, the part reports it and the host
gets `EIO`, [also if it repeats the write](duplicate-over-damaged-block.md).

It costs a write or trim that spans slices a round trip for each partly covered block, and a second pool read if that is not cached.

Tests: `DamagedBlock.SpanningWriteOverSomeOfItIsRefusedWithoutEffect` and `SpanningWriteFailsIfTheDamageFollowsItsCheck`.
