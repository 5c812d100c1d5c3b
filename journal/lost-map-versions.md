# Map versions that are lost with etcd

## Problem

[One node stores each version](map-write-ahead.md) before anything uses it, and the others up to 250 ms later. If all nodes crash, and all of etcd is destroyed together with
that node's `data_dir`, a reseed undoes the version. The known issues guessed that reads could then miss writes. Four tests on real processes showed more.
Each destroys etcd and the controllers' machines. The last three keep the pool nodes from storing the map, which stretches the 250 ms.

| The lost versions | Result after `etcd reseed --accept-data-loss` |
|---|---|
| Created a volume, and the command had returned | The volume was gone. |
| Moved both replicas of every slice | All 4,096 blocks of a write-through volume read wrongly, without an error, although two intact disks had them. |
| Purged a volume | It returned, and all its blocks read wrongly. |
| Deleted a snapshot | The same. |

In the last three, a surviving disk had acted on a version that its node had not stored. So they are bugs, and no limit of any design.

## Options

| Option | Verdict |
|---|---|
| Every node stores a version before it adopts it | Rejected before: each takeover would wait for the busiest pool disk. |
| The proposer waits for several nodes | Versions are serial, so a takeover would wait for its predecessor's copies. It also only raises the number of disks that must be lost. |
| A pool node refuses writes while no replica is in sync in both its stored map and its current one | The old replicas discard their blocks without any write. |
| After a reseed, a disk with a newer epoch declares its slice lost | The old replicas can serve before that disk starts. |
| The index ignores deletions that are not stored | Replicas compare digests without deleted volumes, so they would disagree at one map version. |
| Each action with a lasting effect waits for its own node's copy | Chosen, as the first two rules below. |

## Rules

1. **A syncing replica reports its catch-up only once its node has stored the replica's pool epoch.** Each write in the pool is on every replica that is later in sync, and the reseeded map lists each
   such replica whose node it has asked. After a reseed no sequence record is exact, so a slice already waits for all listed replicas and merges them by version. A test starts the two outdated replicas first.
2. **A shard that learns of a purged volume or a deleted snapshot writes no log group until its node has stored that version.** The index drops blocks only in memory, and only a group stores that or reuses their slots.
3. **A command returns once half of the other nodes that are up have stored the current version.** It waits at most 500 ms for them, so that failed disks block no remedy.

A node stores the version at once when one of these asks, as deltas in `map-log`, which also works on a full file system. No rule delays a map version or a controller's takeover.
The exception is a home that loads from a replacement beside a sole replica, which waits for rule 1. The simulator has no `data_dir`, so these rules are tested only on real processes.

The cost, in three alternating runs of a local cluster with three controllers and three pool nodes, on 8 cores. The delay of rule 2 was not measured.

| | Before | After |
|---|---|---|
| The median of 60 `volume create` commands (rule 3) | 24, 25 and 29 ms | 30, 30 and 31 ms |
| `pool drain` of an empty node with 128 slices (rules 1 and 3) | 228, 229 and 232 ms | 245, 241 and 240 ms |

## What no server can decide

| | History 1 | History 2 |
|---|---|---|
| After version V | Nothing happens. | Version V+1 is committed, and stored by a set S of nodes. |
| Then | The power fails. etcd and the machines of S are destroyed. | The same. |
| State | The other nodes' copies of V | The same |
| The cluster must | Continue at V | Not continue at V |

A design chooses only the size of S. It is half of the nodes for a returned command, and at least one for the cluster's own changes, whose speed a takeover depends on. Two effects of such a change leave no other trace:

- V+1 sets a volume's dirty mark, and hosts' writes are then acknowledged from the caches. If those are lost too, every copy of the writes and every record of them is destroyed. A surviving cache of theirs shows the loss.
- With three replicas, the lost versions evict two nodes, and the third is absent after the power failure. The two then have the state of a history without evictions, in which they must serve without the third.
  That is the [rollback of two disks](undecidable-histories.md#rolled-back-disks).

Only the operator knows whether a `data_dir` was lost. So `reseed` needs `--ignore-unreachable` while a node provides no map, and `--accept-data-loss` unless a cache survives that shows no loss.

## What remains

A surviving cache that was used with a lost version keeps its controller waiting, even if that version concerned no data. The cache records only the newest version, and not what it changed. That costs time, or an explicit acceptance.
