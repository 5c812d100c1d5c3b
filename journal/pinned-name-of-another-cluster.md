# A pinned name opened another cluster's volume

**Found by** an independent model-run test of replication.

**Symptom.** After a failover, a guest started at the standby with its pinned name. It read and overwrote the standby's own volume with that ID.
A recreated cluster and a reseed reuse IDs too, and an NVMe UUID had only the cluster's ID and the volume's.

**Cause.** The name had a volume ID and a map version, which every cluster counts from 1.

**Fix.** Both now have a tag of the cluster's ID, its history and the volume's random origin.

| Question | Rejected | Chosen |
|---|---|---|
| Where the tag goes | At the end, which agents of 0.4.0 refuse | Before the `~`, which they ignore. The controller checks it when it records the attachment, so it protects their clients too. |
| Names without a tag | Refusing all, which stops running guests at their next reconnection | Valid for the volumes and versions from before `cluster upgrade`, and up to the last name that a command of 0.4.0 has requested for the volume. |
| Existing NVMe namespaces | New UUIDs, at which Linux removes the device | Volumes from before the upgrade keep theirs. |

Two clusters that have both run 0.4.0 can still accept each other's untagged names, which have nothing that tells them apart.

**Cost.** Names are 17 characters longer.

**Tests.** `VolumeTagTest` and `NvmeGateway.OnlyAVolumeFromBeforeVersion5HasTheClusterIdInItsUuid`.
