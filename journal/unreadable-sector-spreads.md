# One unreadable sector failed its neighbors

An independent test of the pool made one sector of each disk unreadable, in different blocks of one extent. Reads of the
extent waited forever. One unreadable data sector also kept a node from starting.

Consecutive slots are read with one operation, whose error counted for all of them. The log's replay likewise read ahead
across data slots that it does not need. After a failed read, both now read one slot at a time. That costs up to 256 further
reads, only after an error.

Three more cases of this kind were found by reading the code:

| The sector is in | Before | Now |
|---|---|---|
| Data of the last group | The start failed, because the group might be torn. | The group counts, since it may have been acknowledged. The block is repaired, or the [write is undone](damaged-replicas.md) if no other replica has it. |
| One superblock | The start failed. | The other one is used. |
| A segment that is collected | Each attempt failed whole, so the segment was never freed. | The readable slots move, and an unreadable block is queued for repair. That costs one read per disk block, and a pass over the index. |

Still open: a start fails if the sector holds a metadata slot after the last checkpoint. The slot may have trims, so skipping it
could bring back old data. Cutting the log there would leave an index that names reused slots. A second copy of each metadata slot
would fix it, but needs a new format, a fourth slot for the smallest group, and twice the reserve for checkpoints. It is not built.
`NodeStartsWithADamagedMetadataSlot` is expected to fail.

Tests: `DamageIsolation.UnreadableSectorsInDifferentBlocksOfOneRunAreRepaired`, `NodeStartsWithAnUnreadable*` and
`CollectionFreesASegmentWithAnUnreadableSector`.
