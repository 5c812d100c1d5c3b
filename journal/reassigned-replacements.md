# A new disk stayed empty

Found by an independent test of the pool. At 78% of the capacity, a replaced disk or an added node got
nothing while the other nodes reached 109%, and redundancy never returned.

Replacements were named once, at the eviction, when only the survivors were up. More than 32 unfinished ones
also counted against the limit of moves, so no move could relieve the survivors.

The planner now reassigns an unfinished copy by the rule that starts a move: its shard is draining, or has
more replicas for its capacity than another. Hashing makes that count a measure of used space, which the
map does not have. The former replacement stays retained, because it has the second copy of recent writes.
Only moves count against the limit. A move is dropped if its target becomes fuller than its source, or runs
out of space for hosts' writes.

Cost: what a reassigned replacement had copied is copied again.

Tests: `PoolPlacement.NewDiskTakesOverTheUnfinishedReplacements` and `FilledPoolTest.RebuildsAReplacedDisk`.
