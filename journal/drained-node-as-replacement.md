# A drained pool node stayed unused after a crash

Found by an independent test of the operator's commands. One of three pool nodes was drained, as slow or by
command, and another crashed. Every FUA write then waited until the drained node was resumed.

The planner never chose a draining node. It now chooses one for a missing replica if no other node is
eligible, as it does for controllers. Cost: the node fills again, and is drained once another can take over.

Test: `PoolPlacement.DrainedNodeTakesReplicasThatNoOtherCan`.
