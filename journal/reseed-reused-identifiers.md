# A reseed reused versions, IDs and keys

Independent model-run tests of the pool and of the source found three effects of `etcd reseed` from an older map, all at the health `ok`.

- After `--ignore-unreachable`, FUA writes were acknowledged and dropped, and a new volume read as a discarded one.
- A queued write of a Linux NVMe host reached another volume, which had got the discarded namespace ID.
- A discarded viewer's key was that of the next administrator.

## Causes

Only `--accept-data-loss` skipped anything, and only 4,096 versions and the volume IDs. An administrator's key depends only on its ID.
A pool node's only evidence of its history was its `map` file, which the manual told the operator to delete. The pool keeps the higher of two write versions.

## Fix

Every reseed that may lose a version skips 2^20 versions, above etcd's own too, and about 1/1024 of each ID range. The ID distance is partly random, so two reseeds from one map differ.
The skip is one snapshot instead of a delta per version. A tagged `Proposer` records the range, which needs no new map field and so works at cluster version 4.

A pool node keeps its last map as the hard link `used-map`. It joins a map that descends from that one. It also joins if a reseed has skipped that version, unless the map lists
a volume, a snapshot or a replica that the node has dropped, which would read as zeros. So no absence is too long: beyond the skipped range, the node waits.

| Other option | Why not |
|---|---|
| The newest version in the superblock | A superblock write before the first write of each map version, and a new pool format. It would not show dropped data. |
| Admitting such files as distrusted | If all replicas are ahead, that declares a loss, although a reseed from their map loses nothing. |
| Advancing the version when the node returns | Writes that were acknowledged meanwhile would lose against its older blocks. |

## Cost

One `link` and one `rename` without a sync for each stored snapshot, on the map writer's thread. A cluster has room for about 1,000 skipping reseeds.
For a map of 512 KiB or more, `used-map` lags like `map`, until the node's next start or exit.

Tests: `test_discarded_map_versions.py`, `MapLineageTest.SkipAdvancesTheVersionAndEveryCounter`.
