# Why `vireo-databases` was slower than in 0.3.0

[One full-size run](commit-path.md#plain-requests-beside-flushes) had 4,000 commits/s against 0.3.0's 10,000, no rate kept plain requests within 1 ms, and the pool read 405 MB/s.

## Method

Eight reserved vCPUs of a busy VM ran 3 controllers with one shard or 2 with two, 3 pool nodes, and 600 hosts with 3,000 volumes on 2 threads. Temporary switches disabled
one change at a time. The counters were the nodes' metrics, and each thread's `schedstat` and CPU. Other programs shared the disk, and sometimes ran on those CPUs.
The *tail* is the percentage of reads and writes above 1 ms. **Nothing here was repeated at full size.**

## Four causes

| Cause | Evidence | Change |
|---|---|---|
| Pool shards polled for periodic flushes | Without logs, at 15,000 ops/s, 3 pool shards took 2.3 cores for 0.2 of work, and hosts waited 0.17 s/s for a CPU. Without polling: 0.27 cores, 0.04 s/s, and a tail of 1.0 instead of 4.6. | They poll only within 50 ms of a write-through or of a repeated flush. |
| Every volume got a sole writer | From its ninth flush on. That made 34 map versions in seconds 8 to 12, which the earlier measurement overlapped, and then one per second. In one run the tail was 20 during them, and 4 to 14 otherwise. In another, they made no clear difference. | A grant needs more than 8 flushes in a second. With the 30 logs there are now at most 5 versions. |
| Host threads ran on the CPUs of pinned shards | In up to 89% of the samples, while the shards waited 0.7 s/s for a CPU. Keeping them away in alternate seconds gave tails of 9, 13, 26, 21, 11 against 29, 32, 39, 24, 22. | None in the product. Give a load generator on the same machine the other CPUs. |
| A shard was pinned to the CPU of the disk's interrupts | The earlier build did that. Moving one there in alternate seconds gave 9,300, 12,100, 11,700, 16,000 commits/s against 13,300, 13,500, 14,200, 15,800, and tails of 34-53 against 17-34. | Placement already avoids that CPU. |

The earlier rule, no polling for a busy home, failed because a single tick with few requests started another 20 ms of polling.

## Result

Alternating runs. In the first two rows the pool is in RAM, and hosts avoid the pinned CPUs.

| | 0.3.0 | Before | After |
|---|---|---|---|
| Tail without logs, at 15,000 ops/s | 1.3 | 5.6 | 0.2, 1.5 |
| Cores of the pool shards | 1.2 | 2.7 | 0.24, 0.29 |
| One unloaded commit, pool in RAM, µs | | 195 | 207 |
| Commits/s with the pool on disk, two shards, 10,000 ops/s | 8,900, 10,100 | 8,700, 14,700 | 13,900, with only the second change |
| The same in a later series, whose single seconds had 5,200 to 17,100 | 7,100, 8,800 | | 12,600, 11,000 |

The pool still polls for the unloaded commit, with 1.8 cores against 1.7.

**The factor of 2.5 did not recur.** The nearest was the first run with the pool in RAM: 9,900 commits/s against 16,600, with 9 map versions per second and shards that ran
only 70% of the time. Three of the causes lower the commit rate or take CPUs from it, and the earlier build had all four, but their shares of that one result are not known.
No gain in commits/s is shown for the two changes. With the 30 logs, which are closed loops, these eight CPUs are saturated and every build has a tail above 5.

`vireo-bursty` has no such regression here. At 20,000 ops/s its tail was 0.6. At 30,000 both builds had 0 to 10 in most seconds, and more in some. One run of this build had 50 to 67, while
hosts and shards each waited 0.6 s/s for a CPU. Its median is 320 to 450 µs, since a burst of up to 32 requests is served in sequence, so a short wait for a CPU is enough.

## The pool's reads

They are collection, as guessed, and 0.3.0 does the same. In the steady state the pool nodes read 190 and 201 MB/s, wrote 205 and 233, and relocated only 6.2 and 7.5.
A file that is more than twice its live data collects segments early, and reads each whole to find its 3 to 4% of live blocks.
Reading only those needs a bit per slot, or 32 MiB per TiB, and collection also looks for overwritten blocks among the dead ones. It was [built later](random-pool-writes.md).

## Wrong guesses

- **More work per commit.** With the pool in RAM, both builds sent 2.0 to 2.3 pool writes and 12 to 14 KB per commit. Groups were not counted, and the disk's count of syncs included other programs.
- **Predicted destage and pacing.** Without prediction, commits/s were within the noise. Without pacing, the tail was 6.1 instead of 4.6.
- **Steps of 5 to 8 ms at the end of a batch.** The trace included the control thread. A trace of only the shards' last phase found no step above 1 ms after the prefill.
- **Hosts that stay on a shard's CPU once they are there.** After 100 ms of being forced there, they left within a second.
- **TCP.** 85% of a bursty load's requests use TCP, but that is so in 0.3.0 too. Using only datagrams was not tried.

## With hosts on their own CPUs

With [separate CPUs](hosts-on-their-own-cpus.md) and 2 shards, plain requests stayed within 1 ms through a crash at 100,000 ops/s with the commit logs, and at 141,000 without them.
But those crashes stalled some request for 1.4 and 2.9 s. Single runs on another VM, with the disk's counters:

| | Steal time, % | Longest read; write; flush, s | The disk before the crash | Re-mirroring, ms |
|---|---|---|---|---|
| 141,000 ops/s without logs | 10 | 0.35; 0.48; 0.51 | 500 MB/s, 870 syncs/s | 119-171 |
| The same, with the pool and etcd in RAM | 8.6 | 0.31; 0.32; 0.58 | | 84-127 |
| 100,000 with logs | 9.3 | 0.93; 2.2; 4.9 | Fell to 390 MB/s and 60 syncs/s | 97-115 |
| 200,000 without logs | 0 | 1.3; 1.8; 9.7 | 500 MB/s, 50 syncs/s | 56-150 |
| The same in RAM | 0 | 0.27; 0.28; 0.68 | | 53-117 |

The stalls of seconds occur only while the disk is saturated, when flushes take 0.3 to 0.6 s even before the crash. Its limit changed between runs.
Reads then wait too, although they need no pool, so the eviction's commit is the suspect: etcd shares that disk here. That was not measured apart.
