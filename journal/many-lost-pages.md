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
