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

The causes of the last three rows were not found, and no fix was tried. `random_test.cpp` runs 20207921, 3000305067 and 1000303911 as expected failures.
