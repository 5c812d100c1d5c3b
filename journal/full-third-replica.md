# A full third replica stopped writes, and two domains overstated `usable_bytes`

**Found by** a model-run review of the known issues and of their expected failures.

| Symptom | Cause | Fix |
|---|---|---|
| With three replicas above `usable_bytes`, a machine's failure made writes wait, although two replicas were in sync. | Every syncing replica takes each write, and the planner named replacements that could not fit. | A third one is named only where its forecast fits, and is dropped once writes fill its shard to 110%. `status` reports the missing space. |
| With two domains of two machines, writes waited at 60% while `status` showed no risk. | The figure assumed that nothing is rebuilt with as many domains as replicas. A machine's replicas are rebuilt within its domain. | It excludes the largest machine or node of a domain, and `status` warns above it. |

The first version dropped a replica only when it deferred a write itself. The simulator then showed a write that waited in an in-sync replica, whose shard the
third replicas of other slices had filled.

A blocked copy alone does not drop the replica: reservations block copies for moments, and a drop discards the progress. The forecast's limit is
4% above the copy's, so that rounded reports withhold no rebuild that would finish.

With two replicas, writes above `usable_bytes` can still wait. Each needs two disks, and no placement has the space.

**Cost.** The writes of a base slice without its third replica have two copies. `usable_bytes` is lower for two domains with several nodes: about half with two nodes each.

**Tests.** `PoolAdmission.ThirdReplicasThatDoNotFitBlockNoOverwrite` and `ThirdReplicaIsDroppedOnceTheDataOutgrowsIt`,
`PoolPlacement.OnlyAThirdReplacementIsCancelled` and `UsableBytesOfTwoDomainsExcludeTheLargestMachine`.
