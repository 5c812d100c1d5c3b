# Where the time goes

The main job, `vireo`, on one 32-vCPU VM over loopback. It has the customer's counts (8 controllers, 600 hosts, 3,000 volumes), but **not the customer's
rate or cache size**: 300,000 ops/s instead of 2 million, and 1 GiB per controller instead of 512 GB. The data fits in the cache.
That is about the highest rate at which this build [keeps p99 within 1 ms](headline-rate.md). There are 2 shards per controller, and 12 threads for the hosts.

The build is 10202ae9 with temporary log lines for the takeover's phases. Cells list two runs without steal time. A third had 4.3%, and is reported last.

## The table

| | Measured | Limit | How the limit was counted |
|---|---|---|---|
| Median request, µs | 181, 158 | 107 | `transport_ceiling` at the same rate, shape and VM. It mirrors writes and confirms reads, and does nothing else. |
| Slowest 1%, µs | 902, 1,016 | 487 | The same run. The product's figures are medians of five 1 s windows. |
| Median read; write; log write, µs | 158, 138; 179, 156; 402, 365 | | |
| Rate with p99 within 1 ms, k ops/s | 270 to 299, through a crash | Between 300 and 600 | The ceiling's p99 was 3.7 ms at 600. It saturated at 894. It uses TCP: a prototype with datagrams reached 1,000 on another VM. |
| A shard's CPU per operation, without polling, µs | 40.1, 38.6 | About 8.5 | An estimate from the cost of single messages: 1.1 for the request, 3.6 for the reply, 2.2 for the mirror, 1.6 for the copy and CRC. The saturated ceiling took 16.9. |
| Longest stall in the crash, ms | 351, 215 | A few | Detection by a refused connection [takes 2 to 3 ms](takeover-stall.md#where-the-time-goes); one etcd commit and one activation follow. |
| Re-mirroring 325 and 344 MiB, ms | 356, 285 | About 100 | The saturated ceiling's payload rate, 3.7 GB/s, with no other load. |

So a request takes 1.5 to 2.1 times the ceiling's time. The CPU cost and the stall are far from twice their limits.

### Before the crash

Percent of each thread's wall time. The times on a CPU and in the run queue are from `/proc/PID/task/TID/schedstat`, over 5 s.
The CPU time is divided by the call chains of `perf record -e cpu-clock -F 299 -g`, over the next 2 s.

| | 16 controller shards | 12 host threads | 6 pool shards |
|---|---|---|---|
| Computing: logic | 19.2, 18.2 | 13.3, 10.7 | 1.8, 1.6 |
| Computing: copies and CRC | 4.5, 4.5 | 1.8, 1.9 | 0.5, 0.4 |
| Sending, with the loopback's delivery | 37.8, 35.8 | 25.1, 25.0 | 0.5, 0.5 |
| Receiving, and the rest of io_uring | 14.8, 14.6 | 9.1, 8.5 | 3.6, 3.8, with disk submission |
| Other kernel time | 0.8, 1.0 | 0.5, 0.6 | 0.3, 0.5 |
| Waiting for a message: polling, and reading the clock | 22.1, 25.0 | 50.0, 53.0 | 0.1, 0 |
| Waiting for a CPU | 0.7, 0.8 | 0.2, 0.3 | 5.0, 5.0 |
| Asleep, for a message or the disk | 0.1, 0 | 0.2, 0.1 | 88, 88 |

Controllers and hosts do no disk I/O. Destage wrote 150 MB/s, and only 15 and 66 of 1.5 million operations missed the cache.
No user-space function has 1% of a shard's CPU time. No datagram was retransmitted.

### The takeover

Milliseconds after SIGKILL of the log's home. Of seven survivors, the sixth stands for 90%. One that has no work in a phase counts as finished.

| Phase | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Detection: the eviction is committed | | | 40, 23 | One node proposes it. Detection and the commit were not timed apart. |
| Each shard has the new map | 45, 29 | 48, 30 | 52, 31 | It waited for the map, which the proposer has first. Adopting it took at most 2 ms. |
| Activation: its changed homes serve | 46, 30 | 50, 31 | 54, 31 | It had the map last, or within 2 ms of that. Up to 265 homes were active 2 ms later. |
| Re-mirroring | 283, 141 | 366, 241 | 402, 315 | Not more data: the last copied 44 and 45 MiB, and earlier ones up to 87. The cause was not measured. |

Every home serves after 31 to 54 ms, but a request still waited 215 to 351 ms. Until re-mirroring ends, slices without a mirror
write through, and the same shards copy them and work off the backlog. The shares of the shards' time in that interval were not profiled.

## Against 0.3.0

The same profile, alternately on the same VM:

| | 0.3.0 | This build |
|---|---|---|
| Median read, µs | 125, 134 | 158, 138 |
| Median write | 142, 150 | 179, 156 |
| Median log write | 252, 254 | 402, 365 |
| Requests above 1 ms, % | 0.6, 1.2 | 0.8, 1.4 |
| Repeated writes; challenges, per operation | 0.16, 0.16; none | None; 0.16, 0.16 |
| A shard's CPU per operation, µs | 38.8, 39.0 | 40.1, 38.6 |
| The eviction is committed; re-mirrored, ms | 17, 28; 459, 479 | 40, 23; 402, 315 |
| Longest stall, ms | 368, 402 | 351, 215 |

[Hold and confirm](hold-and-confirm.md) sends the data once, so it was expected to save CPU time. It saves none at this rate: a challenge and its
confirmation are as many messages as a refusal and a repetition. Log writes are 50% slower, probably because each also waits for the held writes of its block.
The log causes few of the challenges: with `--set log_fraction=0` there were 0.18 per write instead of 0.23, because all hosts write all volumes.

On another VM, the highest rate at 1 ms fell from 407,000 to 299,000 ops/s, as medians. That figure is sensitive: 0.3.0 had 0.5 to 0.8% of its requests above 1 ms
at both 332,000 and 407,000 in two runs, and passed only 232,000 in the third. The loss was not bisected, so the other changes of this release may share in it.

## What stands in the way of twice the rate

1. **Messages.** Sending and receiving take 27 to 28 of a shard's 39 to 40 µs. At 600,000 ops/s, 16 shards have 27 µs per operation in all. Larger batches
   are cheaper (one shard per controller needs 16.5 µs at saturation), but come from queues. Without any logic, the TCP ceiling misses 1 ms there too.
   So each operation needs fewer or cheaper messages. Challenges and confirmations are 0.32 messages per operation.
2. **No spare CPU.** Polling threads occupy 28 of 32 vCPUs. Pool shards wait for a CPU almost as long as they run. More shards do not fit into this VM.
3. **The takeover.** Shards are 75% busy before the crash, so seven controllers have about 14% left for write-through, copies and the backlog.
4. **With flushes, the disk.** `vireo-databases` at 180,000 ops/s wrote 654 MB/s and kept the disk 87% busy; its longest stall was 168 ms. With the pool in RAM
   it was 120 and 94 ms. On another VM both builds stalled for up to 8 s at that rate, probably for its disk, which was not measured.

## Runs with steal time

| | Steal, % | Median; slowest 1%, µs | Last map; activation; re-mirroring, ms | Longest stall, ms |
|---|---|---|---|---|
| This build | 4.3 | 463; 22,021 | 70; 70; 427 | 427 |
| 0.3.0 | 12.1 | 771; 138,413 | Not traced; not traced; 531 | 1,917 |

The flush runs of item 4 had 1.7, 2.8 and 0.1%. 0.3.0's only run with the pool in RAM had 13.6%, and stalled for 1.3 s.
