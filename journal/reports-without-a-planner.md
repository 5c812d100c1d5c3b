# A pool node aborted while no controller was up

Found by an independent test of the limits: a pool node that had to catch up failed an invariant check at
every start.

A node forwards its reports to the planner, and assumes after its start that one exists. With no
controller up, the planner's ID is 0, and the node opened a channel to node 0.

`can_rely_on_planner` is now false without a planner, so the node commits its reports itself. The other
callers of that function get the same correction. There is no cost.

Test: `PoolRestart.ReplicasCatchUpWhileNoControllerIsUp`.
