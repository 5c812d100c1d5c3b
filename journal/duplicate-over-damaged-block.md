# A repeated write into a damaged block was acknowledged

A review of [the check of partly covered blocks](spanning-write-over-damaged-block.md) found it. If the damage showed after that check, the write got `EIO`. But if a takeover
lost that reply, the repeated write was a duplicate, and succeeded although its sectors could not be read.

A completion record has no result, and adding one would change three formats. A duplicate of an unaligned write or trim of several blocks is now answered only after its first and
last block have been read. Only such duplicates pay, with two reads.

Test: `DamagedBlock.SpanningWriteFailsAgainAfterATakeover`.
