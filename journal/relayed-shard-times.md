# Relaying shard times to hosts

**Problem.** [Hold and confirm](hold-and-confirm.md) challenged 23% of the main job's writes. A host's evidence for a shard was that shard's last reply, and with 600 hosts
and 16 shards at 300,000 ops/s that is 32 ms old on average. The log's blocks are rewritten every 11 ms. Each challenge and each confirmation is a TCP segment on a cold socket.

**Options.**

| Option | Verdict |
|---|---|
| A larger conflict table | No gain (est.). A shard writes about 420 blocks in 32 ms, which is 0.6% of its 65,536 buckets. The conflicts are real: the hottest volume has only 170 blocks. |
| Extrapolate with the host's clock | Loses data if a shard's machine is suspended. |
| One Lamport time for all shards | Wrong: the home's clock may be behind the time that the host got from another shard. |
| One *stable* time, the minimum over all shards' synchronized clocks | Exact, and 8 bytes per reply at any size. Not built: one idle, slow or crashed shard stops it for everybody, and it needs rules for membership and for times of another home. |
| Order writes by their arrival in the kernel | Would also help in a backlog, but the kernel stamps packets with a clock that can be set. |
| Every shard's time in acknowledgements, and from there in replies | Chosen. |

The chosen design adds no rule for safety. Any value that a home's clock has had is valid evidence once the writer's process has received it, whoever relayed it.
Each clock has a random origin, so a time under a wrong index costs only a challenge. A front end's connection still gets new evidence only by a confirmed probe.

A message has up to 64 times, and larger clusters take turns. Replies to reads have none, because a datagram has only 72 spare bytes beside a block. Only a connection's last
unanswered request gets them, so a deep queue pays almost nothing.

**Results.** In the simulator, 16 hosts that write one log on 8 shards had 0.181 challenges per operation without relayed times, and 0.004 with them.

`vireo` on a 32-vCPU VM, with 8 controllers of 2 shards, 4 partners and 12 host threads. A switch changed the variant each second. Cells list three runs, of two seconds each;
the first had 1.1% steal time, and the others none.

| | Without | With |
|---|---|---|
| Closed loop, 288 requests in flight, k ops/s | 432, 552, 523 | 481, 685, 644 |
| Its TCP segments per operation | 0.51, 0.50, 0.50 | 0.19, 0.14, 0.11 |
| 500,000 ops/s: p50, µs | 38,331, 320, 361 | 564, 192, 212 |
| p99, ms | 207, 3.3, 6.0 | 58, 3.5, 1.6 |

**What remains.** About 4% of the writes are still challenged, as counted on a smaller cluster. That matches the races within a host's mean interval between two writes, 1.7 ms at 500,000 ops/s.
In a backlog the evidence is as old as the queue, and the share returns to 20 to 40%. The times need about one round trip per partner on their way, so clusters with hundreds
of shards should gain little; that was not measured.

## The challenges of a backlog

Would a better conflict table, or newer evidence, remove them? A temporary exact table classified each challenge in the simulator. Eight controllers each received 24 MiB/s.
In a closed loop, 40% of the 4 KiB writes went to a cyclic log of 128 blocks, and the others to 32,640 random blocks of the same volume. Each row is one run of about 6,000 writes.

| Hosts × queue depth | Challenged | False positives of the table | Another writer's write was logged after this one was sent | Before that, but after its evidence | Only behind a held write |
|---|---|---|---|---|---|
| 32 × 2 | 0 | 0 | 0 | 0 | 0 |
| 64 × 4 | 548 | 0 | 316 | 222 | 10 |
| 64 × 16 | 815 | 0 | 440 | 372 | 3 |
| 192 × 4 | 901 | 0 | 590 | 309 | 2 |
| 320 × 4 | 1,239 | 0 | 575 | 664 | 0 |

So nothing was changed. No challenge came from the table, though a shard here writes at most about 4,000 distinct blocks. An attempt already takes its host's newest time when it is sent, so newer evidence needs
the round trip that a challenge is. The fifth column probably overstates a real cluster's: here the acknowledgements that relay times wait in the same queue as the requests.

Comparing evidence with the other write's *first check* instead of its logging needs no clock, and shortens the window by the time for which that write was held.
The same counts give 0.5 to 15% fewer challenges. That did not justify a change of a safety rule.
