# The path of a commit, and flushes beside plain requests

## Method

One run on an otherwise idle 32-vCPU VM, with 8 controllers and the pool on its disk. A temporary hook switched one change off per second, and 0.3.0 ran with the same load generator.
Each figure is one second, or two for pgbench, so differences below about 10% are noise. The same measurements on a machine that was compiling varied fourfold, and were discarded.

## Unloaded commits

fio's write and `fdatasync` took 134 µs, and 179 µs with two writers. With two round trips of an estimated 50 µs, the floor is about 280 µs.

| Median, µs | FUA write over 64 MiB | Write and flush in one log | Commits/s of 30 logs |
|---|---|---|---|
| 0.3.0 | 779, 762, 738 | 533, 517, 459 | 16,900, 16,300, 19,100 |
| All changes | 648, 484, 418 | 410, 410 | 25,600, 22,700 |
| Polling for 1 ms instead of 20 | 730, 549, 525 | 431, 414 | |
| No destage ahead of the flush | | 451, 439 | 26,600, 23,000 |
| No [partial flush](sole-writers.md) | | 431, 431 | 21,900, 19,000 |
| The coordinator reaches its own shard through a socket | | 418, 398 | |
| None of those four | | 455, 492 | 22,400, 17,000 |
| No zeros written ahead; 64 segments instead of 2 | 730, 447, 455; 705, 488, 443 | 414, 439 | |

Both are near 1.5 times the floor, so the targets of 1.25 and 1.4 are missed. FUA writes got faster during the run with every setting, for a reason that is not known.
Writing more of the pool file ahead was expected to gain 10%, and gained nothing, so it is unchanged. The shortcut to the own shard shows no gain either, but saves two messages.

| pgbench, transactions/s | 1 client | 8 clients |
|---|---|---|
| 0.3.0 | 422, 524 | 1,757, 1,890 |
| All changes | 535, 443 | 2,052, 1,839 |
| None | 352 | 1,406 |
| No destage ahead; ahead after every write | 470; 512 | 2,046; 2,343 |
| No partial flush | 441 | 2,186 |
| Polling for 1 ms | 429 | 1,997 |

No gain over 0.3.0 is shown, against a target of 2 times. A transaction takes 2 ms, of which one commit explains 0.4. The rest, in ext4, the loop device, FUSE and the agent, was not traced.

A destage ahead of the flush starts only at the write that the last two flushes predict. Starting at the first of several writes would put the others into a second group, behind it.
Several groups in flight would remove that wait. They were not built: recovery relies on only the last group being torn, and this disk takes one cache flush at a time.

## Plain requests beside flushes

`vireo-databases --set commit_logs=0`, as the percentage of reads and writes above 1 ms:

| k ops/s | 40 | 80 | 120 | 160 |
|---|---|---|---|---|
| **One shard:** 16 flushed blocks per iteration | 3.0 | 3.7 | 6.7 | |
| 6 blocks | 2.2 | 6.0 | 6.2 | |
| Unlimited, as before | 3.8 | 6.2 | 6.1 | |
| `vireo-bursty`, without any flush | 2.5, 4.9 | 5.0, 6.9 | 7.1, 5.7 | 7.1, 2.7 |
| **Two shards:** 0.3.0 | 5.1, 7.3 | 4.2, 4.8 | | |
| 16 blocks, just after each change of the rate | 7.8 | 16.1 | 4.2 | 12.9 |
| Unlimited | 4.5 | 8.5 | 7.0 | 14.1 |
| 16 blocks, and polling for 1 ms | 2.3 | 4.2 | 3.1 | 10.8 |
| 16 blocks, and one group per 3 ms | 6.5 | 4.6 | 5.9 | 13.4 |
| `vireo-bursty` | | 2.8, 1.5 | | 3.3, 2.3 |

- **No rate passes, even without flushes.** So the bursts of 32 requests, and not the flushes, are the first cause. That leaves the target without a reference.
- The guess was that a flush's 170 blocks in one iteration made the tail. Pacing shows no gain beyond the noise. It stays because it bounds an iteration, which could send 2,560 blocks.
- Polling for 20 ms hurt with two shards: six more threads polled all the time, with 2% steal time. A busy home now tells the pool not to poll. That version is not measured.
- There is no write amplification to remove. At 160,000 ops/s the disk took 560 MB/s, and the hosts' writes on two replicas are 920 MB/s. But the pool also read 405 MB/s, presumably to collect
  segments, and the disk took 1,400 to 4,600 syncs/s. Reading only a segment's live blocks is the next step.
- **Unexplained:** with the 30 logs and two shards at 40,000 ops/s, this build had 4,000 to 5,000 commits/s and 0.3.0 had 10,000. Neither pacing nor partial flushes changed that. Later in that run the disk
  fell to 67 syncs/s, and flushes took 369 ms, so the disk may already have been throttled. The polling is the other suspect. [A later entry](database-workload.md) examines these results.

Passes under pressure now take at least 16 blocks of a slice, since a message carried 1.7. That change was not measured again.
