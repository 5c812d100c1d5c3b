# A stopped cluster resumed before its absent pool nodes were evicted

An independent model-run test of [an earlier fix](replacement-on-absent-node.md) booted every controller, and left two pool nodes off. The cluster resumed
while the map still listed those as up, and placed replacements on them. Up to 29 further slices of 64 were offline, and removing the two nodes declared them lost.

The planner now resumes only once each pool node that is up has answered it since the last admission. Testing `start_version` instead would never resume
a cluster in which only the controllers have restarted, and a stop by signals has no `stop_version`.

With an absent pool node, caching resumes about one failure timeout later.

Tests: `PoolRestart.ClusterResumesOnlyOnceAbsentPoolNodesAreEvicted` and `StoppedClusterTest.TwoAbsentPoolNodesAffectNoOtherSlicesIfEveryControllerRestarts`.

**A regression of the first version.** A stopped cluster ignores refused connections, so the resumption waited for a whole `failure_timeout`, which is 10 minutes in one test's archive.
That deferral now ends once the controllers have restarted, which is when 0.4.0 resumed. `test_an_upgraded_cluster_starts_without_one_pool_node` showed it.
