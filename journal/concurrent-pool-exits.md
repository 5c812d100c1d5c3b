# Two pool nodes that shut down together

An independent test of the operator's tools sent SIGTERM to two of four pool nodes at once. One exited. The other waited 30 s for second
replicas, none was copied, and its exit took 10 of 64 slices offline. 0.2.0 does the same.

A rebuild is postponed for a node that has shut down, because it will probably return. The start of another shutdown cancels that.
If both have started before the first node leaves, nothing does. A rebuild is now never postponed while its source is shutting down.

Test: `ConcurrentPoolExit.SecondNodeHandsItsReplicasOver`.
