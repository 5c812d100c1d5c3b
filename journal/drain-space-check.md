# A drain overfilled the pool

Found by an independent test of the operator's commands: `pool drain` was accepted although the other nodes
could not hold the data, and overwrites then failed.

The check ran only if the drained node had reported its metrics, summed only the nodes that had, and ignored
the caches. It now runs for every pool node, scales the reported usage to all base slices, adds two copies of
the dirty data, and refuses without any report.

Data can also grow during a drain, and the drain of a slow node has no check. So a shard now stops copying
from a draining node at 74% of its usable space, as it does for a node that is down.

Cost: dirty overwrites count as new blocks, so a drain near the limit may be refused until they are destaged.

Tests: `tests/system/test_pool_drain_space.py` and `ReplicaPlacement.DrainThatDoesNotFitStopsNoWrite`.

Later tests of the commands found two more faults:

- Beside a paused node, the refusal said that 0 B would remain. It now names the node that has not reported.
- Two concurrent drains both passed. The command now repeats the check after its commit, and resumes its nodes if that fails.
  Both may be refused. A command that is killed between the two steps leaves its drain in place.
