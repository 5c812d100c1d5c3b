# A duplicate replaced a healthy node

An independent test of the operator's tools started an empty pool node under the name of a running one, on a machine that could not
reach it. The duplicate was admitted, the healthy node exited, and its replicas counted as destroyed.

The admission took an unreachable predecessor for a dead one. It now waits while another node of that role answers, because that
one evicts the predecessor if it is dead. It does not wait if none answers, as after a change of all addresses, or in a stopped
cluster, which evicts no idle node.

Cost: a node that moves to another address joins only after its eviction.

Test: `FailureDetectionTest.SecondProcessThatCannotReachTheRunningNodeWaits`.
