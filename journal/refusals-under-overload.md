# Refusals of unconfirmed writes multiply an overload

**Found by** a [comparison with 0.2.0](cost-of-fixes.md#with-the-confirmation-of-senders): requests stalled for 7 to 17 s at saturation, and for up
to 2.8 s after a crash.

**Cause.** The 600 hosts of `vireo` write the same blocks, and a home [refuses a write](writes-of-ended-processes.md) that another host has
overtaken. The longer its queue, the more writes it refuses, which lengthens the queue.

- A racing write's tolerance doubled from 50 ms, so it took seven attempts to pass a queue of 0.8 s.
- A shard remembered 16,384 writes, about half a second at saturation. Behind a longer queue, it refused every write to a shared volume.

**Partial fix.** After its second refusal, a write at once gets a tolerance of twice its round trip, up to the 0.8 s of combined writes.
A shard remembers 131,072 writes.

Saturation of four controllers with 256 MiB each on four busy cores, one run each. The small data set exaggerates the conflicts.

| Build | ops/s | Retries per request | p99, ms | Longest stall, s |
|---|---|---|---|---|
| 3b7ee75, without confirmation | 60,700 | 0.0005 | 348 | 1.1 |
| With confirmation | 41,200 | 0.75 | 864 | 3.4 |
| With both changes | 45,800 | 0.54 | 562 | 2.1 |

At full size, the stalls after a crash did not improve. The confirmation is the likely cause, but only saturation has been compared with
the build just before it. These are alternating runs of 40 s on a quiet 32-core VM, with 8 controllers of 4 GiB:

| | 2c24ab4, without confirmation | With it and both changes |
|---|---|---|
| Thousand ops/s | 457, 478, 456 | 370, 367, 367 |
| Retries per request | 0.0001 | 0.29, 0.27, 0.30 |
| p99 of the log's writes, s | 0.42, 0.22, 0.42 | 1.9, 3.2, 2.5 |
| Longest stall, s | 1.4, 1.2, 1.4 | 7.6, 9.6, 4.8 |

Each of the longest stalls with confirmation was a write to the log, whose 256 blocks all hosts share.

**Cost.** Up to 5 MiB per shard. A racing write with one slow round trip gets a tolerance that used to need several. If its process ends then, it can
replace a later write for that long.

**Tests.** `LibraryRestart.RacingWriteWithASlowRoundTripIsRefusedOnlyTwice` and `RecentWritesTest.WriteBehindALongQueueOfOtherBlocksIsConfirmed` fail without the changes.

## Ordering refused writes

A write that was refused once was submitted before that refusal. The first idea was to acknowledge it without data if any write had covered its
blocks since. That loses data: the covering write can be an ended process's, which arrives between the two attempts of its successor's.
So the covering write needs a `shard_time` after the refusal. Alone, that would seldom apply at the second attempt, because such a write
waits in the same queue. But if the conflicting write was refused earlier than this one, this one may simply replace it. Together, the two
rules order all second attempts by their refusals. [Hold and confirm](hold-and-confirm.md) has since replaced them.

Four controllers with 256 MiB each and the benchmark on six shared cores, in alternating runs of 12 s. "Before" is 9d3f276, optimized, and "after" was built with `-O1`.

| Case | Build | Thousand ops/s | Retries per request | p99 of the log's writes, s | Longest stall, s |
|---|---|---|---|---|---|
| Saturation, 2 threads | Before | 65, 60, 58 | 0.54, 0.54, 0.54 | 0.6, 0.7, 0.8 | 1.2, 1.6, 1.7 |
| | After | 68, 63, 56 | 0.34, 0.34, 0.34 | 0.5, 0.8, 0.7 | 1.2, 1.7, 1.8 |
| Saturation, 8 threads | Before | 139, 120, 108 | 0.85, 0.69, 0.73 | 3.8, 7.7, 7.7 | 7.4, 9.8, 11.7 |
| | After | 156, 138, 173 | 0.41, 0.39, 0.42 | 2.8, 3.8, 1.7 | 5.0, 5.8, 3.3 |
| A crash at 25,000 ops/s | Before | 25 | 0.16, 0.19, 0.18 | 0.1, 0.4, 0.2 | 0.2, 0.7, 0.3 |
| | After | 25 | 0.16, 0.18, 0.18 | 0.1, 0.4, 0.4 | 0.2, 0.6, 0.6 |

The stalls shrink only where a round trip exceeds the tolerance of 0.8 s. The small crash case does not show the stalls of the full-size one.
With 2 threads, 54% of the writes took one attempt, 43% two and 3% three. Of the 161 in 550,000 that took four, 160 had met a new epoch.

**What remains.** The first attempt at a shared block is still refused. A second one is refused if a first attempt of another process has
passed it, and each new epoch costs another. FUA writes, trims, hot ranges, and writes that are overlapped only partly or cross a
boundary of 128 KiB still depend on the tolerance. `RefusedWrite.FuaWritesOfASharedBlockAreRepeatedAboutOnce` is expected to fail.

**Cost.** A request has 8 more bytes, and a shard's entries take up to 7 MiB.

**Tests.** `RefusedWrite.*` and `RefusedWritesTest.*`. `WritesOfASharedBlockAreRepeatedAboutOnce` and
`LibraryRestart.RacingWriteDoesNotReplaceThatOfAnOlderSession` fail without the rules, and `EndedProcessesWriteCoversNoWriteOfItsSuccessor` with the first idea.

## Writes across slices

**Still open.** Three of 9,500 seeds with single faults timed out with pending requests. In the one that was traced, four hosts kept writing
overlapping ranges across slices of single blocks while the map changed 33 times a second. Requests kept completing, but some waited for over
30 s, with 5,431 refusals and 3,756 undone intents for 8,736 requests. The seeds pass on later commits, so no test pins them.
