# Trims between snapshots filled the log with index pages

**Found by** independent model-run tests of the pool and of snapshots.

**Symptom.** 79 rounds of a snapshot and a trim of the same 40 MiB took the capacity of 128 MiB nodes from 42 MiB to 0 in one round, and every volume's
writes then waited. Two rounds over a clone's free space did the same. With 300 trimmed clones, `status` showed 40 of 54 MiB used, and one node's
failure blocked the rebuild and stopped writes.

| Cause | Fix |
|---|---|
| Index pages lowered the usable space, and every limit was a share of that. With little data, no margin was left when the shard became full. A replica's size had no pages. | The pages and inline entries of histories and clones, beyond one page per 33 blocks, count as live data. The limits, `used_bytes`, the planner, the drain's guard and a copy's admission all use that count. |
| Uniform histories split all their pages in the same round. | A page that is more than half full counts as up to two, so a round adds at most 4 pages per extent, and the refusal of a snapshot comes in time. |
| The stored pages of a pruned history counted until a checkpoint, which needed their space. | Only the pages that the history needs now count. |
| The check of a clone's trim ignored a tombstone above a held one, began only in a full shard, and promised nothing. | It counts those, runs below 4 GiB of free space, and keeps the space until the commit. |
| Trims across slices were not checked. | The coordinator sends `kCheckTrim` parts, from cluster version 5 on. |
| A rebuild checked the space only for data blocks. | A partial replica also checks it for tombstones that stay. |

A trim of a volume that is no clone is still never refused. One round adds at most an entry per block that has data in a snapshot.
The worst case that was tried, 8 scattered blocks per extent, took real 768 MiB nodes from 99% to 138% of their capacity, and overwrites continued, also after a restart.

**Considered, not built.**

- Dropping a tombstone directly above another. It must stay until the floor passes it, because it hides late writes, so admission is needed anyway.
  Replicas that drop it at different times, and then prune, keep different newest entries for good.
- Deferring a trim whose promise does not fit. A trim of 32 extents would wait for its own earlier promises in a small shard.

**Cost.** Below 4 GiB of free space in a shard, a clone's trim takes one more round trip per extent. Those pages now count in full toward the 78%,
so a shard with them is full sooner. In the first test, the 34th snapshot is refused.

**Tests.** `TrimSpace.ShardBecomesFullWhileItHasAMargin` and `ReportedReplicasIncludeTheirIndex`, and
`PoolAdmission.ConcurrentTrimsOfACloneWithASnapshotAreRefusedInTime`, `TrimsAcrossSlicesAreRefusedInTime` and `RebuildStopsCopyingTombstonesThatDoNotFit`.
