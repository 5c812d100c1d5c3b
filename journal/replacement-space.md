# A failed node's replacements filled the other nodes

**Found by** independent tests of whole machines. With one of three machines down at 75% of the capacity, large overwrites got
`ENOSPC`, and then all writes waited. Small writes got `ENOSPC` after a pool node's pause at 70%.

| Cause | Fix |
|---|---|
| An overwrite allocates blocks in a replacement, which accepted every one. The blocks that did not fit stayed dirty, held the shard's last credit, and stopped flushes. | The space check promises each missing block. A write that does not fit is not acknowledged, and waits in its host. |
| The replacements made the shard full, so allocations failed although the pool had space. | Only the blocks that stay after the node's return decide `ENOSPC`: none of a partial replica, and of the others the share that balancing leaves. |
| They also took the space for payloads. | Payloads and promised blocks may use 93% of the usable space. A payload that does not fit waits for the node. |

Not every overwrite can complete meanwhile. Three nodes at 85% hold 127% of one node's capacity, and each overwritten block needs both
remaining disks. On real processes, 190 of 362 extents were overwritten before the first waited. Flushes and reads still completed.

Making a full replacement retained was rejected: writes would be acknowledged, but no flush would complete.

**Cost.** Such writes wait until the node is back or removed, or another is added.

**Tests.** `SpaceReservation.OverwritesThatExceedTheReplacementsDelayNoOtherRequest` and `ReplacementsMakeNoAllocationFail`.
