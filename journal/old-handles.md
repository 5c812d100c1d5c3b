# Old handles worked after the commands that invalidate them

Found by independent model-run tests of partitions, of connectors and of snapshots.

| Symptom | Cause | Fix |
|---|---|---|
| A host that was cut off with a home and its mirror wrote a volume after `volume delete` and `undelete`, or after `recover`. | These requests returned at their commit, and the pair served with its old map. | They return once every slice's home has adopted them, except for a deletion while a slice is offline. So do `volume reopen`, and a grant that removes `--snapshots`. |
| An NVMe device from before a rollback read and wrote the closed volume. | `open_version` also carried the reported damage, which rose above the rollback's version. | The damage has its own field, which only flushes read. Replicas were open in the same way. |
| A snapshot's connection worked again after `undelete`. | Snapshots ignore `recovery_version`, because an accepted loss must not affect them. | `Volume::undeletion_version`, from cluster version 5. |

A wait after the commit alone was not enough for the three requests that open a volume. After its timeout the volume was open for new hosts, and a repeated
command found nothing to do. They therefore also wait before the commit, and a timeout then changes nothing. A deletion commits first, because it may be what frees a full pool.

At first a deletion also waited for offline slices, and so timed out where 0.4.0 had returned. `test_a_detached_volume_is_deleted_while_its_slices_are_offline` showed that.
It now waits for one query of the nodes that are up in that case, and the command warns. A pair that is only cut off can then still write the deleted volume, which nobody else can open before an undeletion has fenced that pair.

The waits ignore unfinished writes, unlike a host's fence. Homes already order those before a new handle's requests, and a write that waits for the pool must not delay a deletion.
The start of a rollback or of a round of replication needs no further wait: its snapshot closes only once every home has adopted it.

## Cost

One comparison per read of a snapshot. Each of these commands takes one or two more rounds of queries to the controllers, and all but a deletion time out while a slice is offline.

## Tests

`Witness.DeletionWaitsForEveryHomeThatIsUp`, `DeletionReturnsWhileASliceIsOffline`, `VolumeStaysDeletedWhileAnOldHandleCanWrite` and `SnapshotHandleStaysInvalidAfterAnUndeletion` in the simulator,
`HandleFenceTest.*`, and `NvmeStaleMap.DamageReportLeavesTheDeviceOlderThanARollback`.
