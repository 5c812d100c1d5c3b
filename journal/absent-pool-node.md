# One machine that did not boot kept every slice offline

Found by independent tests of whole machines and of the pool: after a clean stop, two machines of three
started, and no read completed until the third did.

A stopped cluster's map lists every node as up. Each admission evicts the node's previous process, so the
absent node became the last in-sync replica, or was named as a replacement. A merge then waited for it.

## Fix

Every acknowledged write is on listed replicas in two failure domains. A merge therefore needs no node that
is down if all such nodes are in one domain and no disk was destroyed. It also needs none if the replica
that was last in sync is up. The merging replica is now chosen among the nodes that are up.

That alone was unsafe in two ways, both when the absent replica had been the only active one:

- It may be running behind a partition, and confirm the reads of a former home. No merge would fence the two.
- A shutdown may have destaged to it alone, and the others would declare that data lost.

So a replica that is left alone first confirms in the map that it runs (`may_use_sole_replica`), and homes
wait for that. A machine that is off never confirms. A replica that has confirmed is awaited as before.

| Alternative | Why not |
|---|---|
| A restarted node stays in sync | It would serve before it has compared itself with a replica that is up. It also fails if a peer evicts the node before it boots. |
| Name no replacement at an admission | The same, and writes would wait for the whole catch-up. |
| Merge without the node after a crash too | Tried. In 1 of 1,500 seeds all pool nodes were killed, and one started alone from a snapshot that was 4 ms old. No record showed that, and a durable write was lost. So the merge skips nodes only if every slice is clean or has a shutdown marker. |

## Cost

An eviction that leaves no replacement takes a second map change before an unmirrored slice serves reads. If
a disk of a stopped cluster is rolled back to after its last recorded sequence number, and the other
replica is down, the merge no longer waits for that replica, and so cannot notice.

## Tests

`FilledPoolTest.StartsWithoutOneMachine` and `ReplicaPlacement.MergeDoesNotWaitForAnAbsentDomain`.
`PoolRestart.ReplicaThatHasServedAloneIsNotReplaced` shows a stale read without the confirmation, and
`DiskThatTookAShutdownAloneIsAwaited` covers the shutdown.

## After a crash

Clean slices and markers were no evidence that a disk is current. The merge now skips down nodes only if the disks that are up
are [verified](rollback-evidence.md#the-last-second): by an exact record, or by the caches of all controllers. The second also ends
the wait after a crash of all pool nodes. It costs one map version per controller, and only while a merge waits for a down node.

After a power failure without a stop, or while a controller is absent too, the merge still waits. A current disk and one that lacks
its last write then look the same, so serving either one serves both.

Tests: `ReplicaPlacement.SliceLoadsWithoutOneReplicaAfterACrashOfAllPoolNodes`.
`UnrecordedRollback.CurrentDiskServesAloneAfterAPowerFailure` is expected to fail.

## A shutdown before the confirmation

A random seed showed another cost of the confirmation. If etcd stopped before it committed, a shutdown did not destage to the last replica,
and only the [cache images](cache-image.md) kept the data.

A dirty slice's home now writes its blocks and its marker to an unconfirmed replica too. That acknowledges nothing to a host, so a merge that skips the
replica misses only what the pool would have lacked anyway. The home counts the marker as stored only after the confirmation. Otherwise the pool node could exit
unconfirmed while etcd runs. So without etcd the nodes still wait for their timeout, warn, and save images.

Random site shutdowns showed that the first version [never ended once a mirror had exited](restarted-shutdown-destage.md).

Tests: `Shutdown.DestagesIfTheDatabaseStopsBeforeTheLastReplicaIsConfirmed` and `EndsWithAnUnconfirmedReplicaAfterTheMirrorHasExited`.

## Machines that shut down in turn

An independent test of the operator's tools stopped the cluster, shut down three machines one after another, and booted the first two.
Every slice waited for the third, whose replicas had confirmed themselves after the second machine's eviction, although nothing used them.

A replica now defers that while the cluster is stopped and clean, its node has not restarted, and no host is attached. An attachment or an
administrative change ends the deferral.
A first version had only that rule, and several scenarios hung: their hosts, like `symblock bench`, have sessions but no attachments.
A home with a waiting read therefore pings the replica, and confirms it itself.

| Alternative | Why not |
|---|---|
| Confirm only at a home's request | A fence waits for every home without sending any request. A read would also need etcd, which the next shutdown takes away. |
| Evict no pool node from a stopped cluster | Attached hosts could not read after one failure. |

The wait stays if a host is attached during the shutdowns, or if the last pool node took dirty blocks alone. That replica may then serve
reads behind a partition, or has the only copy.

Tests: `test_two_machines_start_without_the_one_that_was_shut_down_last` and `test_the_last_machine_of_a_stopped_cluster_serves_reads`.
`Shutdown.StartNeedsNoPoolNodeThatExitedLastWithoutAStop` is expected to fail.

## The first start after an upgrade

An independent test of upgrades showed that a stopped 0.2.0 cluster waits for an absent pool node. No fix exists. Those releases take writes
during a stop, record sequence numbers once a second or never, and leave no mark of an orderly exit. A current disk and one that lacks its last write
therefore look the same, as after a crash. `test_an_upgraded_cluster_starts_without_one_pool_node` is expected to fail.

## The line in `status`

After a power failure, `status` said that requests wait for "the only copies" on the absent node, and named no other step than starting it.
`pool remove --accept-data-loss` then brought back all data, so the line was wrong, and it deterred the operator from the step that works.
`status` now tells two cases apart. If all other replicas are up and no disk counts as destroyed, it names the removal and its real risk: an
undetected rollback, or damage without a second copy. Otherwise it says that the removal gives up data. The option keeps its name, because that risk is a loss.

Test: `test_status_names_the_step_that_ends_the_wait_for_an_absent_pool_node`.
