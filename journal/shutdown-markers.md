# Shutting down without etcd

## Problem

Every step of [a planned shutdown](planned-shutdown.md) was a map change. When all nodes and etcd got
SIGTERM together, the nodes exited after 6 s without destaging, and the power-off lost the cached writes.
Two documented limits were the same fault: pool nodes that left 500 ms before any controller, and a
single remaining pool node. A destage alone does not help, because the map still calls the slices dirty.

## Options

| Option | Result |
|---|---|
| Save the dirty cache to the controller's own disk at exit | No protocol, and no dependence on the pool. But every controller would need a disk as large as its cache. Not built. |
| A marker in the pool that any later epoch with a mirror voids | A SIGTERM starts a drain, so etcd's last commit can be a swap that nobody learns of. It would void good markers. Not built. |
| The marker as a log record that the mirror witnesses | The mirror may have exited, and without etcd it cannot be evicted. Not built. |
| A marker that only a live home's proposal voids | Chosen. |

The chosen marker is a promise of one process, which takes part in every cached write of the slice until
an "in sync" replaces it. [The protocol](../docs/protocol.md#shutdown-markers) has the rules.

Declaring the loss at once and retracting it for a marker would have returned `EIO` for a moment at each
start. So a slice without copies waits for a pool replica's report, which costs a real loss one more map
version.

A destage to one replica had been rejected because the loss accounting assumes two for every clean
block. Those blocks now stay dirty, and the accounting changes only if the marker is used.

## What the design needed beyond the marker

Each has a script in `shutdown_test.cpp` that fails without its rule.

- A promoted mirror has acknowledged writes in its log that it cannot commit with one replica.
- If pool nodes leave first, the controllers evict them. That must not end their request, or writes are
  cached again with no pool to destage to.
- The controllers' drain would then void every marker by copying slices, so a copy waits for a new marker.
- A rebuilt replica may be the one that reports, so rebuilds copy markers.

With real processes, controllers warned of a possible loss although every marker was stored. The guess
was that their drain had swapped slices, so activation now passes on what is stored. The warning stayed. A
controller now omits it if it had confirmed its markers to a pool node before the pool left.

The 500 ms before a node evicts itself remain, and no data depends on them any more. Without them, the first
pool node of a site could leave the map before it sees the others' shutdown, and start a rebuild of its disk.

## Result

8 controllers, 3 pool nodes, 32 MiB written and flushed, all caches erased after the last exit, one run each:

| Order | Last exit after | Extents with `EIO` or lost, of 32 |
|---|---|---|
| All nodes and etcd together | 6.5 s, of which 5 s wait for etcd | 0 |
| Pool nodes, and controllers 10 s later | 11.2 s | 0 |

## Costs

- A pool node that exits while etcd is down now stops writes to its slices until etcd is back. Before,
  they were cached, and a power-off lost them.
- In a pool of two failure domains, each restart of a pool node first destages every cache.
- A controller that stops alone after the whole pool has left waits 30 s for a drain that cannot finish.

The first cost was examined again and stays. A home may cache writes only once its marker is void, which takes the map or both replicas,
and neither is available. Without the pool node's request, only [cache images](cache-image.md) would keep the data of a site that
shuts down in that order, and the start would need those controllers' disks.
