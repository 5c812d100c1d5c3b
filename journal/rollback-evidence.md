# Evidence of old caches and disks

## The problem

One holder of a slice restarts with an old copy of its cache or disk, and the other with an empty one.
0.1.0 then serves the old data with health `ok`: the four `test_an_old_and_an_empty_*` tests read
successfully from it where they expect `EIO`. It distrusted a cache with another change time only while
another holder was down. It had no evidence at all for a disk.

## Where to record sequence numbers

These options were compared on paper, except where a test is named.

| Option | Result |
|---|---|
| In the map, periodically | Rejected. Every version goes to every host. |
| In the peers' files, asked at admission | Rejected. After a site's power loss, the answer depends on which nodes return first. |
| A file beside the pool node's storage ID | Rejected. A snapshot of the machine rolls it back too. |
| A key per node in etcd, outside the map | Chosen. An admission needs etcd anyway, so the order of return does not matter. It costs one put per node and second, and at most 64 a second in all. An idle cluster made no map version in 10 s. |
| Heartbeats, stored by the eviction | Added. It costs no map version, and shortens the unrecorded period from 1 s to one heartbeat. |
| Pool replies, stored by the homes after the eviction | Added. A log's counter advances only with writes, so a write just before a crash was in no heartbeat (`Rollback.HomeRecordsTheLastReply*`). It costs 16 bytes per reply, and at most one map version per controller shard and eviction. |

A cache counts ticks instead of writes. That keeps the counter off the data path, and a copy is detected
by its age even if the writes that it lacks came in the last millisecond. The price is that an old copy
of an idle cache is distrusted too. Dirty marks keep that from affecting idle volumes.

A bare counter is not enough. After a rollback the log takes another history, and a copy of the abandoned
one may be longer (`Rollback.LongerLogOfAnAbandonedHistoryIsOld`). So the admission's map version comes first.

## What change times prove

Once distrust can end in a loss, false evidence matters. 0.1.0 compared the file with the map, and each
start changed the file. A controller that started without etcd and was killed therefore looked modified.
The header now has the change time, and the running controller keeps it current.

Strictly, two caches with new change times are a loss. But that is also the state of a cluster whose files
were copied after it was killed, as the fixtures are. Agreement alone proves nothing, since two snapshots
of one moment agree. Together with sequence numbers it proves that the moment is after the last record,
which is the limit that disks have anyway. A seal that the crash guard writes would close that gap, but
the guard can be killed with its controller, and the files of 0.1.0 have none.

## What to keep after the loss

Dropping a distrusted cache is simplest, but a `chmod` of the only copy would then destroy intact data. So
it is destaged, and the pool's versions protect newer blocks. That took three attempts.

| The pool takes | Result |
|---|---|
| Everything | An intent that had finished is resumed, and overwrites flushed data. The first two scripts for this passed without the rule. It takes a volume whose mark has been cleared, because a loss ends the intents of the others. |
| Everything but locks and intents | 1 of 3,700 random seeds: a completion record without its intent made a retry a duplicate, so a FUA write was acknowledged and never applied. |
| Only data blocks of the volumes that the loss affects | The script of that seed still failed. The shard had committed the record, and kept its completion in its own table. The home now drops such records first. |

An old disk needed no new loss rule: its replicas count as destroyed, and stay listed.

## A wrong guess

A last record at exit seemed to cover planned stops, and did in the simulator. With real processes, two
old disks after `symblock down` served old data, because `down` kills etcd first. A stop now waits for
the pool nodes' records.

## The last second

A review of the known issues showed that [the merge without an absent node](absent-pool-node.md) had widened the unrecorded
period: after a stop, one old disk was enough. With real processes, two disks or two caches that were copied after the last
record also served old data.

| Evidence | Covers | Cost |
|---|---|---|
| In a stopped cluster, a pool shard acknowledges only what etcd has recorded | `cluster stop` and a power failure, while hosts write | Those writes wait for etcd's quorum. Their median latency rose from 1.6 to 14 ms, in one run on a busy machine. |
| A record in the `data_dir`, stored after the shards have ended | An exit without etcd. An older copy of the directory lacks it, and then counts as a crash. | One small file |
| Each controller shard keeps the number of each pool shard's last reply in its cache | Any crash that leaves that cache | A cell per pool shard, and 20 bytes per replica in the map after a crash |
| Two agreeing caches without a final mark are no longer trusted | Cache files that were copied while in use | If the crash guards were killed too, copying both files is a declared loss. |

A controller may start after the old replicas were merged. Making the merge wait for it would stop rebuilds and sibling slices,
so the map keeps what the merged disks had, and the loss is declared when the controller returns.

Exact records start only once every slice is clean. From the start of the stop, a destage would hang if etcd exited during it.
Going on without etcd after a timeout was rejected: that is the normal order of a power-off, and the record would be false.

**What no fix can cover.** A write is acknowledged once two disks have it. If both are rolled back and every memory that saw it
is erased, the cluster's state equals that of a run without the write, where the old data is the right answer. A third store in each
write's path only makes it three rollbacks. A host that stays up has seen the write, but hosts never learn the pool's numbers, and
most reads come from other hosts. That was not built. Neither was evidence against a snapshot of a controller's memory.

Tests: `unrecorded_rollback_test.cpp`, `test_an_old_disk_does_not_serve_alone_after_a_stop` and
`test_an_unrecorded_rollback_of_both_copies_is_a_loss`. `ReturnsNoOldDataAfterAPowerFailure` is expected to fail.

## Caches of an earlier release

An independent test of upgrades rolled back one disk of a killed 0.2.0 cluster, and started the new release without the other. The old
caches have no numbers of pool replies, which counted as proof of no rollback, so the old disk replaced the current one.
A controller's first admission after the upgrade now counts as a lost cache. Such a start therefore waits for the other disk.

Test: `CacheAdmissionTest.CachesOfAnEarlierReleaseVerifyNoDisk`.

## Writes in a stopped cluster without etcd

This was examined again, and stays. A disk may serve alone after a power failure only if its last write is known. If the other replica is
absent and this machine is reverted, that knowledge must be on a third machine, and with two pool domains only etcd is. Writing on without
it trades the wait for old data. Dropping the exact record instead would keep every stopped site down that loses power and boots without one machine.
