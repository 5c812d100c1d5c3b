# The drain of a stopped pool node copied nothing

An independent test of the operator's tools stopped a pool node with SIGTERM and ran `pool drain`. The command failed after 60 s
without progress, and `pool remove` was refused.

The rebuild is postponed for 5 minutes after a SIGTERM, and a drain did not end that wait. Now the drain of a node that is down does.
That also starts the rebuilds that were postponed for other nodes, as a second node's shutdown does.

Test: `StoppedClusterTest.DrainOfAStoppedPoolNodeStartsItsRebuild`.
