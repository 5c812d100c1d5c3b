# A restarted pool node could not return beside its replacement

Found by an independent test of the pool, with two pool nodes in each of two failure domains. At 60% of the
capacity one restart never restored redundancy. At 85%, `down` and `up` left slices offline.

| Cause | Fix |
|---|---|
| The replacement had no space to finish, and occupied the returned node's domain. | The map now knows which replicas were never in sync. One that was displaces such a *partial* replica, which stays retained for the writes that it took. |
| A new home waited for the replacement's whole copy. | A replacement without space proposes the mark of a sole replica, and the home then loads from the in-sync one. With that mark, or a destroyed disk, no load waits for a copy. |
| A replacement that had restarted took no writes until its copy was complete. | It takes them at once, unless a home has loaded without it. Only then can it hold a write that hosts saw as absent. |

Reverting only the extents that a partial replica has was rejected for the last case: random overwrites give it a block
of every extent, and reverting single blocks can leave half of a write.

Cost: a replacement whose node restarts is not used again if another was named meanwhile. After a load
without the replacement, the destruction of the in-sync disk is declared a loss
([sole replicas](sole-replica-loss.md)). Those slices used to be offline instead.

Tests: `PoolPlacement.ReturnedReplicaDisplacesItsReplacementFromTheFailureDomain`, `FilledPoolTest`, and
`ReplicaPlacement.HomeLoadsAlthoughTheReplacementHasNoSpace` and `UnfinishedReplacementTakesWritesAfterItsRestart`.
