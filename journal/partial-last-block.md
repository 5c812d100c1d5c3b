# A damaged last block of less than 4 KiB could never be replaced

**Found by** an independent model-run test of the operator's tools.

**Symptom.** In a volume of 2 MiB + 1,024 bytes, the last block was damaged on both disks, or inherited from a lost range. Writes, trims, rollbacks and failbacks up to the volume's end failed with `EIO` for good.

**Cause.** A home merged every fragment of less than 4,096 bytes with the block's previous contents, although the rest was beyond the volume's end.

**Fix.** If the previous block is damaged and the fragment reaches from its start to the volume's end, the rest becomes zeros.

**Rejected.** Skipping the read of the previous block would be faster, but would rest on the home's knowledge of a concurrent growth for intact data too.

**Cost.** None for intact blocks.

**Test.** `test_a_damaged_partial_last_block_is_replaced`.
