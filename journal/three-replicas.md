# Three pool replicas

**Problem.** All volumes are hashed over all disks, so two destroyed disks in different machines damaged 3,005 of 3,005 volumes in a trial.
After a power failure, one machine of eight that did not boot kept 57 of 128 slices offline.

`kPoolReplicaCount` meant three things: the placement target, the minimum for a write, and the number of destroyed disks that is a loss.
Only the first became a setting, `ClusterSettings::pool_replica_count`.

## Options

These were compared by argument. Only the last was built.

| Option | Result |
|---|---|
| Raise the constant | Two replicas serve while the third is down. If both are then destroyed, the third would serve old data without a declared loss. |
| Require three for a write | A cluster of three machines would stop at one failure. |
| A quorum of two | Reads would need two replicas too, and nothing in the protocol has read repair. |
| Keep the rules for two, and add a third replica | Safe, but it misses both goals after a power failure. The map learns of the failures one at a time, so the first node to restart is evicted and looks old. Each returning disk is also unverified, and waits for the absent one. |
| The same, with a confirmation before fewer than three serve | Chosen |

## Rules

**Three stay complete until one confirms.** The eviction of one of three in-sync replicas sets `has_three_complete_replicas`, and homes neither write nor load.
Only a running in-sync replica ends that, so after a power failure it is still set. Each of the three then has every acknowledged write.
A loss takes three destroyed disks. A merge may skip down nodes while `down domains + destroyed disks + (1 if any is unverified) < 3`.
It reuses the confirmation of a sole replica, and costs one map version per eviction. That stall was not measured.

A first design confirmed only when just two replicas took writes, since a replacement restores three at once. But a syncing replacement skips loads,
so an interrupted write that hosts had seen as absent could return from it and the evicted replica.

**A replica is outdated once two others may serve in sync.** With two replicas it would be dropped at that point. It now stays listed so that its return copies only what it missed.
It is no merge source, cannot merge, and its destruction does not count. Every other rule then sees the state of two replicas, and the sole-replica rules needed no change.
Without the mark, it can be chosen to merge, and revives its interrupted write.

**An accepted shutdown marker counts as a confirmation.** A shutdown without etcd destages to unconfirmed replicas, so the third may lack those blocks.

**The mark of an offline replica is no confirmation.** A restarted shard that is short of space [marks itself as the sole replica](overwritten-blocks.md) before the merge.
That first ended `has_three_complete_replicas`, so its unverified disk waited for the absent machine: 6 or 7 of 64 slices at 100% of `usable_bytes`. Without the mark, the merge could
lack space. So both flags are now set, and a merge may skip any replica but the marked one. Test: `PoolPlacement.MarkOfAnOfflineSoleReplicaKeepsThreeComplete`.

**A lower count drops a replica only once a remaining one has stored the new pool epoch.** The first version dropped it with the command. With two of three disks stalled,
no node is evicted, so that discarded the only working replica of some slices. A check of `status` in the command would miss a stall's first 5 s.
The command chooses the replica and lists it last. If the first reporter chose, the fastest node would keep all its replicas, and balancing would then copy them.

| Rule | Test that fails without it |
|---|---|
| `pool.keep_three_complete` | `ThreeReplicas.FirstEvictedReplicaSurvivesTwoDisksThatAPowerFailureDestroyed` |
| `pool.confirm_two_replicas` | `ThreeReplicas.TwoReplicasTakeNoWriteBeforeTheMapRecordsIt` |
| `pool.merge_two_of_three` | `ThreeReplicas.AnyMachineCanBeAbsentAfterAPowerFailure` |
| `pool.unverified_replica_awaits_others` | `ThreeReplicas.OldDiskBesideAnAbsentMachineReturnsNoOldData` |
| `pool.mark_outdated_replica` | `ThreeReplicas.OutdatedReplicaDoesNotReviveAnInterruptedWrite` |
| `pool.confirm_drop` | `ThreeReplicas.LowerCountDoesNotDropTheOnlyReplicaThatRuns` |
| `map.marker_allows_two_replicas` | `PoolPlacement.AcceptedShutdownMarkerOutdatesTheEvictedReplica`, on the map alone |

The history checker did not notice the revived write, because an unacknowledged write may appear later while its session is open. That test compares two reads.

## What is left

- An absent machine that also had a controller needed `controller remove --accept-data-loss` after a power failure. [Interim homes](interim-homes.md) have ended that for volumes without cached writes.
- Two replicas that have confirmed are like a cluster of two. If a power failure follows before the third is back in sync, an absent one of the two blocks its slices.
- A power failure with both an absent machine and a destroyed or old disk waits, because the last disk is unverified.
- Two unrecorded rollbacks beside an absent machine return old data, like two such rollbacks with two replicas.
- The cost in throughput is unknown, and that in FUA latency was not measured. [One attempt](headline-rate.md#a-later-build-on-a-second-vm) with four pool nodes at 602,000 ops/s had 12% steal time, and was overloaded
  with two replicas as with three. Pool nodes used 1.14 and 1.61 µs per operation. With 1.6% steal time, three replicas were overloaded at 542,000 ops/s, and two were not tried.

## Seeds

Before the two fixes below, 1,900 seeds ran with three replicas: 1,300 from the ordinary range, 300 with snapshots, and 100 each with single faults, shutdowns and a prefilled pool. Three failed.
Seed 9000000010 ends with admitted memory on a controller shard, like the [open failure](seed-failures.md#22400-seeds-of-040) 43000725. That seed no longer fails, but 9000100568 failed in the same way, and was traced.
A host lost power in the middle of an 18 KiB write, whose memory is admitted at its header. The product's TCP keepalive ends such a connection after 30 s, and the simulated
network had none. It now has. Test: `Overload.KeepaliveFreesTheMemoryOfAHostThatLostPower`.

Seed 8000002189 declared a false loss. While three were complete, a destroyed replacement had counted as one of them. It no longer counts. A shutdown's marker in that state
therefore stands for one replica only. Test: `PoolPlacement.DestroyedReplacementOfThreeCompleteReplicasDoesNotCount`.

Seed 8000000042 found a wrong answer that does not depend on the replica count. A resumed intent skipped a part whose caches were lost, and left a completion record,
so the host's retry was acknowledged. A duplicate now fails while a block of its range is lost. Test: `ResumedWrite.FailsIfItHasSkippedALostPart`.

With [interim homes](interim-homes.md), 7,120 new seeds ran without a failure, 3,380 of them with three replicas. They came from four builds, and the last 1,870 had [undelete](undelete.md).
That is far below the goal of 100,000.

## On real processes

`replica_check` ran with the seeds 2 to 4: six machines with 512 MiB each, at 30, 60 and 85% of `usable_bytes`, under 1,000 requests/s with flushes. All shared six busy cores.
The 36 faults caused no failed request and no wrong data, and showed no bug.

| Fault | Redundant before the repair |
|---|---|
| Two destroyed disks | At 30 and 60%. At 85%, `status` said that the rebuild was blocked, and it ended once the disks were replaced. |
| A disk, and then a machine while 100 to 133 slices were degraded | The same |
| A shutdown, and one machine does not start | Not awaited, because that rebuild is delayed by 5 minutes. |
| A power failure, and one machine does not start. One volume was dirty, and the others `write-through`. | At every level |

The longest stall was 6.1 s, in runs that restart all nodes twice. The tool's first version overwrote data between the two failures, by which time a small rebuild had ended.
It also filled only 81.5% for 85%, because `usable_bytes` grows as the index pages are written.
