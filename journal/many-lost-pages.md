# Many lost index pages evicted a node in the middle of its recovery

An independent test of the pool damaged both copies of 48 pages on one of two nodes, and wrote with FUA from the start.
The node evicted itself as stalled, also after a restart, and the writes hung.

| Cause | Fix |
|---|---|
| Lost pages block collection, so the log filled. Each catch-up worker emptied only its own base slice's extents and then waited for space, so the other extents stayed. | The tick empties the lost extents of every replica that has a catch-up job. The job then repeats its comparison, which may have passed the extent. |
| The sweep stops at a lost page, so it finds them in rounds of 2 s. Three rounds exceed `disk_timeout`. | Each emptied extent restarts the stall timer. |

With the first fix alone the node was still evicted, but recovered after a restart.

A node whose pages cannot be rebuilt before its log fills is still evicted, and needs a restart once they can. Admitting it
again by itself was not tried: it would block writes at each attempt.

Tests, in `DamageIsolation`: `ManyLostPagesAreRebuiltAfterTheLogHasFilled` and `EachRebuiltExtentRestartsTheStallTimer`.

## Replaced replicas

A later independent test used three nodes. Once the other two had replaced its replicas, the damaged node evicted itself at every start.
Those replicas had no job. Their reset waited for space, and collection waited for their pages.

While any page fails, the tick now resets such replicas from the log's reserve, up to 128 in one commit. It takes all of them and not only those
with a known lost page, because finding the pages in rounds outlasts `disk_timeout`. The reset itself is unchanged, and costs the reserve a few slots.
The test's script had failed in 3 of 6 runs, and then passed 6 of 6.

Test: `ReplacedReplicasWithLostPagesAreDiscardedAfterTheLogHasFilled`.

## Still open: lost pages in both replicas

The same test damaged different extents on all three nodes under load, and reads hung. That still happened in 1 of 3 runs.
Only one replica of a base slice can be distrusted at a time, so the other keeps its lost page until the first has caught up. Two things prevent that,
each with a test that is expected to fail and a control that passes:

| Cause | `LostPagesOfBothReplicasAreRebuilt...` |
|---|---|
| Two nodes wait for each other in different base slices, and their logs fill, so neither has the space to catch up. This matches the hang. | `AfterTheLogsHaveFilled` |
| The replica in sync takes a write to its lost extent, and then has no digest to compare. | `AfterAWrite` |

No fix was tried. The catch-up would need a reserve of unknown size and a comparison that skips an extent. Ignoring lost pages in the count
of live slots would free blocks that may be the only intact copies.
