# The recovery from a lost index page dropped the only intact copy of a block

An independent test of the pool found it with three pool nodes. It damaged both copies of one node's index pages, and one block
per extent on the other replica. Four of 16 reads then returned `EIO`, although the first node's slots were intact.

[The recovery](damaged-replicas.md) empties the extent, and only that replica's own catch-up searched its log. To the other
replicas it answered that it had no such block. The replacement stored the block as corrupt, and if it was in sync first, the map dropped
the replica with the intact slot. Reading the code showed three more ways to the same loss.

| Cause | Fix |
|---|---|
| A repair request looked only at the index. | A rolled-back replica searches its log before it answers that a block is absent. |
| A restart forgot which extents were emptied, so nothing searched for their slots or kept them. | The map's `is_rolled_back` replaces that list. |
| The search skipped a whole stripe with an unreadable sector, such as that of the lost page. | It reads such a stripe in 4 KiB parts, as collection does. |
| Collection could move a slot behind the search. | The search ends with the table of kept slots. This race has no test. |

Making the others wait for the damaged replica's own catch-up is simpler, but a retained replica does not always get one: its
failure domain may be in use. The other drops need no change. A move or a rebuild reads every block, and asks every listed
replica for a damaged one.

The rule that `pool remove` needs `--accept-data-loss` until the rebuild ends was checked only by the command, against the map that it had
fetched. A node that failed after that fetch was removed without it. The map's transition now checks it.

Cost: while a replica is rolled back, also for an old disk, a block without any other intact copy makes it read up to its whole file. One such
search runs at a time.

Tests: `DamageIsolation.ReplicaWithALostPageIsNotDroppedWithTheOnlyIntactCopy`, `EmptiedExtentStillProvidesTheOnlyIntactCopyAfterARestart` and
`NodeRemovalTest.PoolNodeStaysUntilItsReplicasAreRebuilt`.
