# Work for every slice at each tick and map version

## Problem

With 0.3.0, `up` took 2.9 s for 4,096 slices and 63 s for 32,768, which `init` now chooses for large caches. After batches began to
[start many copies](flush-collapse.md), it took 6.8 to 12.5 s. In the slower run, a pool node was evicted as silent. The rebalancing after its return
then took over 400 map versions in two minutes, and had moved a sixth of that node's share. A takeover in that state took 16 s.

A profile of that `up`, with 4 controllers and 3 pool nodes at `-O1` on four cores, had 38 s of CPU time:

| Threads | Share | Repeated work | Change |
|---|---|---|---|
| Controller shards | 27% | Every home without a mirror ran all its components at each tick and map version. Each batch scanned the waiting homes. | Such a home runs only after an event. It ticks while its copy runs or its link's window is closed, which a sweep notices. A batch scans only after a map version, or if it can start a copy. |
| Pool shards | 22% | Each tick looked up every partial replica, to find the dropped ones. | The dropped ones have their own set. |
| Map writers | 17% | Every node encoded the 3 MB map up to four times a second. | A large map is stored as deltas, until they reach a quarter of the snapshot. |
| Control loops | 20% | Each version is planned over all slices, and 64 concurrent moves made the versions of a rebalancing proportional to the slices. | The limit is 1/64 of the base slices, which is the same share of the data as with 4,096. |

## Result

One run each with 32,768 empty slices, in turn, at a load average of 100 on 32 cores. The changes were not timed separately, but each thread's CPU time
belongs to one or two of them.

| | Before | After |
|---|---|---|
| `up` | 6.8 s | 4.4 s |
| CPU time of `up` in six nodes: shards, control loops, map writers | 7.6, 4.3 and 3.9 s | 4.5, 1.9 and 0.7 s |
| Re-mirroring after a controller's crash | 2.2 to 2.3 s | 0.35 to 0.58 s |
| Map versions of that takeover | 11 | 4 |

## Not changed

- A planning round still reads every slice, and a shard still visits each of its homes once per map version, to find revoked writes.
  An incremental planner would need a second copy of the placement's state.
- A controller's drain moves 32 slices per shard at a time, so its map versions grow with the slices per shard.
- Ranking the waiting copies less often looked necessary, but at 8,192 homes it would save less than half of the visits, and would start hot slices later.

## Cost

A waiting home notices a closed window up to 16 ticks later, and so starts to destage that much later. A node loads up to a quarter more bytes of its map.

## Tests

`RepairCost.TicksDoNotVisitHomesThatWaitForTheirMirrors`, `StoredMap.LargeMapGetsANewSnapshotOnlyAfterManyChanges` and
`RebalancingCost.MapVersionsDoNotGrowWithTheSlices` count the work. No test counts the pool's lookups or the scheduler's scans.
