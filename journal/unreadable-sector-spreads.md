# One unreadable sector failed its neighbors

An independent test of the pool made one sector of each disk unreadable, in different blocks of one extent. Reads of the
extent waited forever. One unreadable data sector also kept a node from starting.

Consecutive slots are read with one operation, whose error counted for all of them. The log's replay likewise read ahead
across data slots that it does not need. After a failed read, both now read one slot at a time. That costs up to 256 further
reads, only after an error.

A start still fails if the sector holds metadata, or data of the last group while the superblock does not list that group as durable.

Tests: `DamageIsolation.UnreadableSectorsInDifferentBlocksOfOneRunAreRepaired` and `NodeStartsWithAnUnreadableDataSector`.
