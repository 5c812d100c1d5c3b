# A controller's pause during an outage of etcd ended another's NBD service

Found by an independent model-run test of the fixes for partitions. With two controllers and no etcd, one was paused for 6 s. The other closed its NBD connections,
and none could be opened until etcd returned. With 0.4.0 the clients only stalled.

## Cause

The [isolation monitor](isolated-controller.md) concluded from the silence of etcd and of half of the controllers that it might be evicted. It ignored the pool nodes,
which all answered. A new NBD connection needs etcd, so the mistake outlasted the pause.

## Fix

A controller keeps its hosts while pool nodes answer from enough failure domains to make a majority with its own. It learns of an eviction from their replies.
They confirm no map, so an NVMe scan still waits.

| Alternative | Why not |
|---|---|
| Exactly half of the controllers suffice | One of two controllers that is cut off and evicted would never disconnect its hosts. |
| A majority of the pool nodes | One machine with many disks would be its own witness. |
| Closing the connections but keeping the session | A handshake still needs etcd. |

## What remains

If half of the failure domains are silent too, the controller sees the same as behind a partition, and closes its connections. With two machines, that is one machine's pause while etcd has no quorum.

## Cost

Nothing per request. While a controller has no confirmation, it sends heartbeats to up to 8 more nodes.
A controller that is cut off together with most of the pool's failure domains keeps its hosts, although the other side may evict it.

## Tests

`IsolationTest.MostPoolNodesKeepTheHostsButConfirmNothing` and `IsolationTest.ControllerThatReachesOnlyPoolNodesLearnsOfItsEviction`.
