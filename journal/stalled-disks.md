# Stalled disks

## Problem

With the file system of one pool node of four frozen, writes blocked for over 240 s while health was
`ok`. The shard's event loop still ran and answered pings, and only returned errors counted as a failure.

## What counts as a stall

Only the last option was built.

| Option | Flaw |
|---|---|
| The time since any operation completed | Reads succeed on a frozen file system, and hide its writes. |
| The same per kind of operation | Misses one read that never completes. |
| The age of the oldest operation | Grows with the queue, so load would evict a slow disk. |
| The time for which one operation has been the oldest | None of these. |

The control loop measures the time, since the waiting thread may be blocked. That also covers the thread
that stores the map. Failing commits used to stop the shard's heartbeat, which evicted the node as
"silent" whatever the other disks did. They are now a stall too, so that eviction takes 5 s, not 2.5.

## Who is evicted

The node asks the other pool nodes for their waits, and evicts itself unless more than half stall.
Without the comparison, `StalledDisk.StallOfAllDisksEvictsNoNode` evicts nodes.

A rule from the map alone, "only while every slice has another replica in sync", would also bound the
evictions. But a second stalled disk would then block slices whose other replica is healthy.

There was another path to a wrong eviction. A replica that waited for a peer's comparison reported the
peer as unresponsive, although that reply waits for a commit. `RebuildFromASlowDiskEvictsNoNode` shows
it with operations of 3/4 of the disk timeout. Replicas now ping each other, as homes do.

A disk whose operations complete just after the timeout would rejoin at each completion
(`NodeStaysOutWhileEachOperationTimesOut`). So a shard keeps writing its superblock, and the node waits
for a whole timeout of short waits.

The reason for an eviction is not in the map. `status` asks pool nodes that are down, so it never shows
an outdated reason. It costs half a failure timeout while such a machine is off.

A controller is reported and not evicted. Its `data_dir` has only a copy of the map, which every other
node has too, and an eviction would take a mirror from its slices.
