# Replication to a second cluster

## Problem

A second site needed a full copy of a paused volume. Snapshots and their diffs give the data, but a client of two clusters must also know that the target's volume is its own,
that nobody else writes it, and what an interrupted round has left in it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where is the state? | Only in the names of snapshots, or in map fields | Four fields. The plan was to need none. But a closed volume cannot get a named snapshot, so the replica would have to be opened before each cut, and a host's write in that moment would enter the snapshot unseen. |
| What excludes hosts and other replicators? | A grant, a session, or the closed state of a rollback | The last. It already fails older handles, undoes their writes across slices, and is simulated. A failover is then an ordinary rollback, and the data path is unchanged. |
| Which volumes are copies of each other? | Equal names, or an origin | The cluster, its map history and the ID of the first volume. It is the same in both directions, and survives a rename. Without the history, a failback overwrote an unrelated volume of a cluster that was set up anew from its old files. A volume that is no replica also needs its source's name, because a failback overwrote one that was renamed to keep it. Two snapshots of such volumes are equal if one is replicated, and their names and times in nanoseconds are equal. |
| What does a round rewrite? | The source's diff, or also the target's | Both. A block that an interrupted round wrote may be absent from the source's next diff, once it is trimmed and its tombstone collected. So each round first snapshots the replica. The same rule covers a loss of the target's caches and a failback. It costs a second cut. |
| When is a group complete? | At its cut, or at a later commit | At a commit after it is durable. A loss of caches removes single volumes from a cached snapshot. Older groups are deleted by that same map version. |
| How is the base held? | `snapshot hold`, or a hold in the schedule | One hold for each target. The user's hold is one bit, so a backup script and two replicators would release each other's. |
| Two replicators | A lease, or the later one wins | The later one wins, so a restart after `SIGKILL` waits for nothing. The other waits for its commit, with a timeout that doubles. A session as the lease was tried and dropped: that of a killed process lasts 24 hours. |
| The source's pool has lost data | Copy in full, or refuse | Refuse. A diff does not show lost blocks, and a full copy would put zeros over the only remaining data, and then expire its snapshots. |

## Measurements

A release build. Two clusters, each with 2 controllers, 2 pool nodes and etcd, share 8 cores and one disk with the replicator, over loopback. The times are `duration_seconds` of
`replicate --once`, with the source's snapshot already durable. They include both cuts and the flushes of the target.

| Round | Time | Rate | The replicator's CPU time and peak memory |
|---|---|---|---|
| The first, 768 MiB in a volume of 1 TiB | 1.94 s | 395 MiB/s | 0.63 s, 99 MiB |
| 24,000 random blocks of 4 KiB in it, 3 rounds | 0.58 to 0.74 s | 33,000 to 41,000 blocks/s | 0.16 to 0.22 s, 33 MiB |
| No change in it | 0.16 s | | 0.01 s, 27 MiB |
| The first of 3,000 volumes, with 16 KiB each | 1.64 s | | 0.32 s, 51 MiB |
| 16 KiB changed in each | 1.11 s | | 0.35 s, 48 MiB |
| No change in them, 2 rounds | 0.91 to 0.94 s | | 0.15 s, 43 MiB |

The replicator used a third of a core in the first row, so the clusters set that rate. It has up to 512 requests and 64 MiB in flight, and lists 32 volumes at a time.
No link with a long round trip was measured.

## Open

- An interrupted round starts its copy anew, so the first copy of a large volume needs a link that stays up.
- Each round deletes a snapshot of every replica, which makes the target's pool sweep their histories. That cost was not measured with long histories.
- The simulator does not run these steps. Unit tests cover their transitions, and system tests the rest.
