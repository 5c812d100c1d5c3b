# A pool loss failed snapshots that a disk still had

An independent model-run test of snapshots restarted a cluster without one of two pool nodes, purged an unrelated volume, and destroyed
the other disk. The first node returned with all data. A loss was declared, and a held snapshot and its clone failed with `EIO`
in 30 of 32 extents, for good.

## Causes and fixes

A purge changes the digest of both replicas, so the sole replica's recorded one no longer matched. A replica that is alone now records
its digest again after a purge. Keeping purged volumes in the digest was rejected, because their space could not be freed while a node is absent.

Every loss failed every older snapshot. A replica that leaves the in-sync state now records the oldest cut that was not durable then. A loss keeps
the cuts below that, as one range per loss, and each later loss shortens the ranges.

| Choice | Reason |
|---|---|
| The limit is computed from the snapshots, and is not the map's `durable_version` | That lags behind `--durable`, and never passes a clone's parent that was deleted early. |
| The lowest limit of the survivors counts, and not the highest | The merge takes all of them. An older one may bring back an interrupted write that a later snapshot has shown as absent. |
| No snapshot survives beside an old copy of a disk, or an unverified merge | Such a copy may have an interrupted write of any age. |

Such a snapshot is readable before its volume's loss is accepted. The first version made it wait for that, which seed 12500000003 reported as an unjustified error.
A loss for a damaged intent keeps the snapshots from before that write too.

## Cost

Two map fields, from cluster version 5 on. An eviction reads the table of snapshots once. A purge beside a sole replica adds one map version per pool shard.

## Open

A purge still causes a needless loss if the disk is destroyed before the new digest is recorded, or while a replacement is being filled. Snapshots survive that loss.
`volume rollback` still refuses every snapshot from before a loss, so an intact one must be cloned.

Tests: `SurvivingSnapshot.*`.
