# Damage that no copy of a block repairs

Two bugs have one fix.

- The simulator damaged both copies of an index page, with seeds 15029771, 15047545 and 15068533 at 339aeee, and 20001497 and
  20003725 at b2cf1c7. The disk counted as stalled, so the whole node stayed evicted until an operator erased it.
- Reading the code showed a loss. An interrupted write reaches one replica, and a block of it is damaged there. The next
  home's reconciliation copied that block as damaged over the other replica's intact, acknowledged version.

| Option for the page | Outcome |
|---|---|
| Erase the disk | It may hold the only copy of other data. |
| Rebuild the page from the log's slot headers | They do not show trims, and it reads the whole file. |
| Copy the extent while the replica stays in sync | It could lose a write in flight, or keep a completion record without its blocks. |
| Mark that one replica as rolled back | Chosen. The rules for old disks apply, and its blocks stay available for repairs. |

The map allows that only if the replica's destruction would be no loss, and the others can serve. Once another replica is in sync,
the damaged one empties the extent in its log and catches up. A page counts as lost after two more failed reads, 1 s apart,
on a disk that can read its superblock. Collection [keeps the extent's slots](overwritten-blocks.md) until the replica is in sync,
in case the source's copy of a block is damaged. Each segment with such a slot later costs a pass over the index.

The first version also distrusted a source whose damaged block the copying replica had overwritten. That revived the interrupted write.

The seeds draw other faults at later commits, so the page's recovery alone was applied to their own commits.
All five then pass, and fail once it is disabled.
In another experiment each disk fault damaged every page of its node: 59 of 1,000 seeds rebuilt extents, and one timed out.

That one is still open. A replica from which a home has loaded alone may have an interrupted write that hosts have seen, so it is
not distrusted. If the other replica then needs the lost page, the base slice stays without a second replica, and the extent
cannot be read. `LostPageOfAReplicaThatHasServedAloneIsRebuilt` is expected to fail.

Tests, in `DamageIsolation`: `ExtentWithoutAnIntactIndexPageIsRebuilt`, `ExtentWithWritesAfterItsLostPageIsRebuiltAfterAPowerFailure`,
`OnlyReplicaKeepsAnExtentWhosePageFails` and `DamagedInterruptedWriteDoesNotReplaceTheIntactVersion`.
`PageWithoutAnIntactCopyFailsReadsAndReportsTheDisk` had required the stall at once, and now requires it once the log is full.

## Open: a replaced replica with lost pages

An independent test with three pool nodes damaged both copies of one node's index pages under load. Once its replicas had been rebuilt
elsewhere, the node evicted itself at every start, in 3 of 6 runs. Reads stayed correct. From reading, a replica that the map no longer
lists has no catch-up job, so nothing drops its lost extents. Its reset waits for space, and the lost pages block collection.
The tick could empty such replicas from the reserve too. That is not built, and has no test.
