# One silent node made `status` fail

**Found by** an independent test of the operator's commands.

**Symptom.** With a `failure_timeout` of 3 s or more, a paused pool node made `status`, `recover` and
`pool remove` time out, even after its eviction.

**Cause.** The controller waited half of the failure timeout for each node's metrics, and the command left
for the next controller after 1 s.

**Fix.** A command's query waits at most 800 ms for a node.

**Cost.** A node that takes longer is shown as unresponsive.

**Test.** `QueryOmitsASilentNodeWhateverTheFailureTimeout` in `tests/unit/control/slow_client_test.cpp`.
