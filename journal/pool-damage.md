# Damaged blocks in the pool, and the scrub schedule

Reading every path that moves a block showed these gaps. `PoolDamage` and `PoolStorage` have a test for each.

| Path | Before | Now |
|---|---|---|
| A home's write | A block with a wrong checksum was stored as damaged and acknowledged. | Refused. The check replaces the CRC that the log writer computed. |
| A repeated destage | A block marked as damaged replaced the intact copy of the same version. | Ignored. |
| Relocation | Copied the damage without a count or a log line. | Queued for repair. |
| The source of a rebuild | Kept its damaged block until the next scrub. | Queued for repair. |
| A bad sector on that source | Failed the whole fetch, on every attempt. | That block comes from another replica. |
| `pool remove` | Dropped the only intact copy of a block without asking. | Needs `--accept-data-loss`. |

## An interrupted write over the only intact copy

Replica A has a damaged version 1. Version 2 reaches only B, and then B and the home crash. B returns,
undoes version 2, and finds no intact version 1.

| Option | Outcome |
|---|---|
| Keep version 2 | Hosts may have seen the write's other blocks as absent, so it would be partial. |
| Verify the other replica before each overwrite | A read for every write. |
| Keep both versions in the index until the home confirms | A complete fix, but it changes the index, the checkpoint and collection. Not built. |
| Search B's log for version 1 | Chosen. Slots name their address and version, and it costs nothing until the case occurs. |

The search failed if the old slot's segment was reused before it, so [such slots are now kept](overwritten-blocks.md).

## The scrub schedule

The weekly interval counted from the start of the process, so a node that restarted more often never
scrubbed. The superblock is written every second anyway, and had unused zeros, so it now has the age and
the position of the scrub. The age is running time: a wall clock that jumps could skip or repeat scrubs.

The first version counted a scrub as complete before that was stored, and a power loss in between
completed it twice. The scrub's final checkpoint now stores it.
