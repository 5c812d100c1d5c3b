# A drained pool node stayed unused after a crash

Found by an independent test of the operator's commands. One of three pool nodes was drained, as slow or by
command, and another crashed. Every FUA write then waited until the drained node was resumed.

The planner never chose a draining node. It now chooses one for a missing replica if no other node is
eligible, as it does for controllers. Cost: the node fills again, and is drained once another can take over.

The first version did that at every restart too. A system test then hung: during `up`, the drained node's
copy won against the restarted node, and the test destroyed the drained disk with the other replica's. So
a drained node is not chosen at an admission, beside a returning replica, or in a stopped cluster.

Tests: `PoolPlacement.DrainedNodeTakesReplicasThatNoOtherCan` and
`NodeRemovalTest.DrainedPoolNodeStaysEmptyWhileAnotherRestarts`.

**Still open.** A drained node does not replace one whose file system is full: that replica is in sync, or counts as returning. An independent test of the pool
drained one node of three, filled another and killed all nodes. The dirty slices stayed offline. They serve again once space is freed or the drained node
is resumed. No fix was tried. `FullFileSystem.DirtySliceServesReadsBesideADrainedNode` is expected to fail.
