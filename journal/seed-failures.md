# The failures of random seeds

Commit 6ba9736 ran 15,000 seeds from each of 20000000, 1000100000, 2000100000 and 3000100000, and 67 failed.
None showed a wrong answer. Later commits change what a seed does.

| Seeds | Example | Cause | State |
|---|---|---|---|
| 39 | 3000101130 | Redundancy does not return, because a [replacement stays on a full shard](uneven-replica-sizes.md). | Known |
| 16 | 1000107279 | Overlapping writes and trims across slices wait for more than 30 s while the balancer keeps moving their slices. | Known |
| 5 | 2000106883 | A shutdown does not destage after the undetected crash of a replica. | New, open |
| 3 | 2000102513 | A shutdown does not destage after the undetected crash of a home. | New, open |
| 2 | 3000107207 | A pool node is down, the others are full, and a write of 1 or 2 MiB waits. | Known |
| 1 | 3000108228 | An overwrite of 2 MiB across slices gets `ENOSPC` in a nearly full pool. | Known |
| 1 | 20003072 | [A released lock returned from the pool](loaded-lock-deletion.md). | New, fixed |

## Shutdowns before a crash is detected

All eight seeds report "data loss after a shutdown and one fault". A machine loses power, and the other nodes start to shut down before they evict it.

- **A replica has crashed.** The other replica's node leaves, because the map still lists two in sync. After the eviction no replica can take
  the dirty blocks. The nodes wait for their timeout, warn and exit.
- **A home has crashed.** Its mirror leaves the map, and keeps its copy. After the home's eviction the slice has no home. The mirror asks for
  admission again, but the pool waits only for controllers that are up, and exits before the slice recovers. In two of the three seeds no node warned.

The product loses no data: each holder saves a [cache image](cache-image.md), because `may_need_cache` is true. The simulator has no images, and these
seeds erased those caches. With the caches kept at that one shutdown, all eight pass, including the history check. That was not repeated with real processes.

The check is unchanged, because it finds shutdowns that rely on images. So about one in 2,000 seeds of that range fails.

[A later fix](shutdown-after-a-crash.md) covers both. At first none was built. The first case needs a leaving pool node to hear from the other replica, or to rejoin. The second needs a wait for slices without a home.
But controllers that exit after storing their markers leave such slices too, so a simple wait would hold the other nodes until their timeout.

Tests: `UndetectedCrashShutdown.DestagesAfterTheCrashOfAReplica` and `DestagesAfterTheCrashOfAHome` were expected to fail. The two
`ImagesKeepTheData` tests run the same scripts with the caches that would be saved.

## The timeouts

- In all 39 seeds without redundancy, the last report of the syncing replica's shard is that it is full. In how many another placement would have fit was not examined.
- The 16 slow seeds have more than 30 map versions per second, and other requests complete. With the balancer paused after 20 s of the wait,
  14 meet the limit of 30 s, and the other two finish after 31 and 33 s. So none is a deadlock. They combine the expected failures
  `SpanningWrite.CompletesWhileItsSliceKeepsMoving` and `WriteProgress.OverlappingWritesAcrossManySlicesCompleteWithin30Seconds`. The share of each was not measured.
- The two seeds with a pool node down still wait after 120 s. They and the `ENOSPC` were classified by their final maps and space reports, not by following their requests.

## 100,000 further seeds

Commit e300d53 ran 25,000 seeds from each of 20200000, 1000300000, 2000300000 and 3000300000, and 65 failed. None failed the history check, but a seed that fails
otherwise may end before it. They are grouped by their messages, and only the last four rows were traced, so the others may hide a new cause.

| Seeds | Range | Failure |
|---|---|---|
| 39 | Prefilled pool | Redundancy does not return, or the map does not become stable, as with a replacement on a full shard. |
| 14 | 8 prefilled, 6 single faults | Requests wait for more than 30 s. |
| 6 | Shutdowns | A loss is declared after a shutdown and one fault, as in the seeds above whose cache images were erased. |
| 2 | Ordinary | 20216024 and 20221378: large trims across slices wait for more than 30 s, while the map changes dozens of times a second. |
| 2 | Ordinary | `ENOSPC`: for a trim across slices beside a full file system (20207921), and for a write across slices (20216764). |
| 1 | Prefilled pool | 3000305067: a FUA overwrite of one block gets `ENOSPC` during a takeover. |
| 1 | Single faults | 1000303911: a healthy controller is drained 0.7 s after the end of a pool node's pause. |

The causes of the last three rows were not found then. 20207921, 3000305067 and 1000303911 ran as expected failures until 0.4.0's protocol changed what they do.
They are now ordinary tests. A script reproduces an `ENOSPC` during a takeover (see below), and `FullFileSystem.TrimAcrossSlicesSucceeds` is expected to fail. The drain has no test.

## 22,400 seeds of 0.4.0

These cover hold and confirm, pipelined parts, the new flush, bounded admission and the pool's overwrite limit. 11 failed, none in the history check and none by a crash.

| Commit | Ordinary | Single faults | Shutdowns | Prefilled pool | Failed |
|---|---|---|---|---|---|
| af99894b | 6,000 from 40000000 | 1,000 from 1000500000 | 1,000 from 2000500000 | 1,000 from 3000500000 | 7 |
| a387d813 with the three fixes below | 600 from 41000000 | 800 from 1001000000 | | | 0 |
| 7d0da341 | 2,000 from 42000000 | | | | 1 |
| 2fd0b91f | 4,000 from 43000000 | 600 from 1001100000 | 600 from 2001100000 | 600 from 3001100000 | 3 |
| 5175c0fd | 3,000 from 44000000 | 400 from 1001200000 | 400 from 2001200000 | 400 from 3001200000 | 0 |

The ranges have other shares than above, so the totals are not comparable. In the prefilled range, 4 of 2,000 did not regain redundancy, against 39 of 25,000.

| Seeds | Example | Cause | State |
|---|---|---|---|
| 4 | 3000500622 | A syncing pool replica does not finish. They were classified by their final maps. | Known |
| 3 | 1000500112 | A deadlock: a small part waits for a lock, and its memory keeps out a large part of that lock's holder. It needs a part larger than half of its class, and so the simulator's reduced limits. | New, fixed |
| 2 | 40002692 | Writes and trims across slices wait for more than 30 s, with more than 25 map versions per second. Other requests complete. Both ran before 5175c0fd delayed repeated moves. | Known |
| 1 | 42001597 | A shutdown without etcd stores the dirty data on a last replica that is not confirmed yet, and the nodes warn. The other replica starts first, and becomes in sync without it. The seed passes with its cache images kept. 0.3.0 has the same rule. | New, open |
| 1 | 43000725 | A shard still has admitted memory at the end. It had granted a reservation to a host that was gone without closing its connection, and it closes such a connection only while other requests wait. So the check is probably too strict. | New, open |

`Shutdown.DestageToAnUnconfirmedReplicaCountsIfThatStartsLast` was expected to fail until [a shutdown confirmed the replica](unconfirmed-shutdown-destage.md).

### What the seeds did not find

- **A read past the payload.** A resumed intent loads no data for lost parts. If its last part was lost and had a new home, the pipeline copied that part from beyond the buffer.
  The receiver refused it, so only a sanitizer or a crash would have shown it. `send_part` now asserts the bound. Test: `ResumedWrite.SendsNoDataOfALostLastPart`.
- **`ENOSPC` during a takeover.** A home counted dirty blocks as allocated, but not logged ones. After a takeover, an acknowledged write can be only an inherited record, so its overwrite counted as an allocation.
  That matches 3000305067, which was not traced. Test: `Pool.OverwriteOfAnInheritedRecordSucceedsInAFullPool`.

One guess was wrong: that an unlock of a failed speculation could arrive on an old connection after the part was staged again. A shard's new connection replaces its old one.

Two searches for torn writes found none. One ran 1,200 seeds with mostly short overlapping writes, constant splits and merges, and frequent losses of both caches.
The other, `PipelinedWrite.IsAtomicThroughSliceChangesAndLosses`, ran 900 seeds at 7d0da341, and seeds 1 to 300 at 5175c0fd. It fails 14 of 150 without `confirm_locks_before_applying`, but none without `orphan_confirms_locks`.

## 1,200 seeds with clones and backups

Three failed, none in the history check.

| Seed | Symptom | State |
|---|---|---|
| 12500000203 | Writes of 512 bytes to clones wait for more than 30 s. | Open |
| 6700000244 | Reads of clones wait as long, and so a rollback does not end. | Open, under the same conditions |
| 11000000141 | A healthy controller is drained 0.4 s after a pool node's crash. | Not traced. It resembles 1000303911, and passes since other changes shifted it. |

The first two combine a chain of clones, 20% datagram loss, and memory for one to four small requests per shard. A request holds its memory while each level retransmits.
After 100 ms without a completion the shard counts the volume as stalled, and refuses its other requests. Admission sent more than 80% of each seed's last `kRetry` replies.

| Variant | 12500000203 | 6700000244 |
|---|---|---|
| No datagram loss | Passes | Passes |
| The default memory | Passes | Passes |
| Inherited reads do not require an active home | Passes | Fails |
| A timeout of 600 s | Passes after 926 simulated seconds | No result within 150 s of real time |

Each variant but the last also changes what the seed does, so a script isolates the cause. It has no moves, and submits 1,500 reads to a clone of level 8.
With either condition alone they complete within 10 s. With both, 44, 48 and 47 complete in three successive periods of 10 s: the rate is low, but steady.
`Clone.ReadsThroughAllLevelsCompleteWithDatagramLossAndLittleMemory` expects that timeout.

**Moves add to it.** A parent's home refuses inherited reads until it is active, and a refusal at any level restarts the whole chain at the host. In 6700000244, each of 7 hops refused 2 to 30% of its reads.
That wastes the few admitted requests, but the seed still fails without those refusals, and the script without moves. No test covers the restarts by themselves.
Sending inherited reads over TCP was not tried: it would help only because the simulated TCP loses nothing.

`Undelete.WritesToAFullPoolWaitForThePurgeOfTheOldestVolumeWithData` got `ENOSPC` in seed 17 of 40. The write had reached the pool before the map with the deletion, which [is fixed](undelete.md#a-write-just-after-a-deletion).

`Undelete.WritesToAFullPoolWaitForThePurgeOfTheOldestVolumeWithData` got `ENOSPC` in seed 17 of 40. The write had reached the pool before the map with the deletion, which is a [known issue](../docs/known-issues.md). The test now refreshes the hosts' maps first, and passes 300 seeds.

## Seeds with every feature

The first batch ran bf1b3a91, in all ranges. No seed failed the history check.

| Seed | Cause | State |
|---|---|---|
| 3060000131 | An empty replica "fitted" into a shard with no free bytes. The end of its move dropped it from that fullest shard, and the planner repeated the move in every map version. | Fixed: `PoolPlacement.EmptyReplicasDoNotMoveToAFullShard` |
| 15760000079 | One read of a clone of level 8 waited for 30 s, with the default memory. Its ancestors' slices moved every 60 ms, and only writes delayed the moves that restarted them. | Fixed: `RequestedSwap.LetsAClonesSlowReadOfItsParentComplete` |

The second cause was wider than clones: a read that waits for a slow disk starved beside moves too (`RequestedSwap.LetsASlowReadComplete`). Hosts now count the restarts of
reads, and inherited reads pass the count to each ancestor's home. A repetition of the failed hop alone was not built, since a move also drops the request that waits for that hop.

`BacklogCost.QueueOfSecondsDoesNotCollapse` then failed in its control, which disables a rule: that collapse drains the node in 37 of 40 seeds, and seed 1 had been one of
the others. Controls no longer require that no node is drained or evicted, and still check their history. With every rule, that queue of 6 s drains it in 2 of 40 seeds, which is the known issue of links that queue for seconds.

### A guest with two paths

Random runs had used only the library. From 1300000000, a guest also uses NBD or NVMe/TCP. Its commands never overlap, so it needs no history checker.
Of 100 seeds, 25 fail without `nvme.writer_per_association`, and one each without `nvme.probe_host` and `nbd.probe_client`. The probes' races are rare, and rely on their scripts.
The guest runs only beside isolated faults, because it cannot accept a loss. vhost-user needs shared memory and descriptors, which the simulator lacks.

### The second batch

| Seed of ef9144c5 | Cause | State |
|---|---|---|
| 9070000199 | A livelock of two resumed writes. The younger one's part of one block took the shared half of a class of 8 KiB at every tick, just before the older one's part, which needs the whole class. With the default limits, any part fits into the other half. | Fixed: the shared part leaves room for the largest part at any divisor. |
| 9070000354 | A healthy controller is drained. With 20% datagram loss on all links and 300 requests a second, its acknowledgements as a mirror took 4 to 34 ms in five windows, and its peers' at most 1.3 ms. No fault was involved in the first window. | Known. It suggests that loss, and not the preceding fault, explains the earlier false drains. |
| 9370000199 | The guest's commands time out. It had abandoned 350 paths and 1,345 writes in 8 s, with a fixed timeout of 10 ms, and its gateways still executed those, through 20% loss and a shard with memory for one request. | The guest was wrong: no host times out below its usual latency. Its timeout now doubles at each repetition. |
| 11070000688 | A pool with four base slices cannot fit a third replica. | Known |

### The third batch

| Seeds of 7be9c2c5 | Cause | State |
|---|---|---|
| 11080003232, 7080000361, 7780000221 | The planner cancelled and restarted one move in every map version. It chose a move's source a second time, after counting the departure had changed the ranks, and returned the departure to the wrong shard. That one then seemed to overflow, and started the next move. | Fixed: `PoolPlacement.CancelledMovesDoNotRestart` |
| 13580000116, 15780000063, 12580000496, 5580000422 | Requests of clones wait with the default memory. The first two were traced: the balancer changes their slices 30 times a second, and the simulator's longest move interval is 320 ms instead of 64 s. Splits and merges are not delayed at all. The first also exceeded its CPU time. | Known |
| 10 others with clones | Each has memory for one to four requests. They were classified by that and their messages. | Known |
| 11080002102, 11080003123 | Writes wait in a small, nearly full pool while a node is down. They were classified by their final maps. | Known |
| 8080002305 | A write across slices keeps asking for pool space while a controller is absent, for whose cache the pool withholds it. | [Documented](../docs/failures.md) |

Seed 149, which CI runs, got `ENOSPC` for a trim on a full file system. A write had covered the trim, so a flush of that write answered it. That is the known issue of full
file systems, which the checker excused only for repeated FUA trims. It now excuses this case too, so it is less strict, and the issue's expected failures remain.

### Totals

Counts are rounded down to completed groups of 100 seeds. No seed failed the history check, or read a wrong block in a guest.

| Commit | Seeds | Failed | By causes that are fixed since |
|---|---|---|---|
| bf1b3a91 | 19,900 | 21 | 2 |
| ef9144c5 | 21,600 | 10 | 2 |
| 7be9c2c5 | 39,700 | 20 | 3 |
| d0a3e5a8, whose programs are the release's | 20,100 | 6 | 0 |

Of the last six, five have clones and memory for one to four requests, and were classified by that. In 11095001088, which also fails before the planner's fix,
two shards of a pool with four base slices are full and cannot finish their copies.
