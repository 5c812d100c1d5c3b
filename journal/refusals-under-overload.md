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

At full size, the stalls after a crash did not improve, and stay open. The confirmation is the likely cause, but only saturation has been compared with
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

**Not built.** A write that was refused once was submitted before that refusal. If another write has since covered its blocks, the home could
order it just before that one, and acknowledge it without data. That would need two attempts and no tolerance for such writes.

**Tests.** `LibraryRestart.RacingWriteWithASlowRoundTripIsRefusedOnlyTwice` and `RecentWritesTest.WriteBehindALongQueueOfOtherBlocksIsConfirmed` fail without the changes.

**Also open.** Three of 9,500 seeds with single faults timed out with pending requests. In the one that was traced, four hosts kept writing
overlapping ranges across slices of single blocks while the map changed 33 times a second. Requests kept completing, but some waited for over
30 s, with 5,431 refusals and 3,756 undone intents for 8,736 requests. The seeds pass on later commits, so no test pins them.
