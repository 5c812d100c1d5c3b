# 128 controllers with 0.4.0

## The questions

One machine cannot answer these: 256 nodes need more than its cores when idle, so every result there measures the scheduler.

1. Do 128 controllers with default settings serve 2.5 million ops/s, within 1.25 of balance and without a false eviction?
2. Do they keep serving when a quarter of the machines lose power with 60 GB dirty: a stall of at most 2 s, and redundant in 30 s?
3. Do they serve `vireo-databases`, whose hosts flush every volume once a second, through the power loss of one machine?

The first two answers are no, and the third is open. [Scaling](../docs/scaling.md) has the method and the final figures. Every row below is one run.
The first series had no flushes, and its last corrections ran only with 32 controllers. So a [second series](#the-second-series) asked again.

## One machine

64 controllers and 64 pool nodes ran on 12 vCPUs beside compilers, a quarter of them at a lower priority, with a log line for each append to etcd.
A slow etcd turned out to be a state that sustains itself: 3,392 slices had no mirror a minute after the start, and 100 appends per second had 2 winners.

| Cause | Change | Test |
|---|---|---|
| After a pool eviction, each pool node committed its confirmations, for which homes wait, and each controller the disk's sequence number. Usage reports did the same. | They are reports to the planner. | `LargeCluster.PlannerCommitsTheReportsThatFollowAPoolEviction` |
| A planner that lost races counted as stalled, so all nodes proposed, and it lost more. | A conflict counts as an answer. | `PlannerThatLosesRacesIsNotStalled` |
| The back-off ended at 160 ms, and every node polled each second. Each timeout costs etcd two TLS handshakes. | Both grow with the node count. Admitting 128 nodes took 8 s and 1,600 appends, after 14 s and 3,700, under a varying load. | `PollsAndProposalsOfAllNodesTakeFewDatabaseRequests` |
| A dirty mark needed all controllers to answer in the same 250 ms. This is from the code, not from a run. | The answers accumulate. | `ControllersThatAreLateInTurnDoNotPreventAMark` |

The other gains were not measured by themselves. At a load average of 100 to 190, further runs showed only the scheduler, and none had flushes.

## The power loss

| Build, each with the changes above it | Controllers, k ops/s, dirty GB | Domain evicted | Running nodes evicted | Longest wait | Outcome |
|---|---|---|---|---|---|
| The changes above; pool files of 22 GiB | 128, 320, 116 | 3.1 s, in 10 steps | 21 | Over 60 s | A tenth of the load was served. No history was checked, because the hosts did not finish. |
| Whole domains; link timeouts; 44 GiB | 32, 80, 34 | 0.75 s | None | 11 s | Redundant after 26 s. 20 GB were destaged without need. |
| Grants of all demands that fit | 128, 320, 123 | 1.0 s | 4 | 37 s | About 80% or more of the load from 2 to 14 s, then as little as a fifth |
| Reported key ranges; only copies | 126, 36, 14 | 0.7 s | None | 3.2 s | Meant to repeat the previous row. Two machines did not start, and 111 of 125 prefills missed the start time. |
| The same | 32, 80, 33 | 0.6 s | None | 1.8 s | Redundant after 14 s |

**Whole domains.** Each node needed a second observer, observers have their own timeouts, and congestion notices excused dead machines.
Meanwhile the repair named copies on them. Two failed machines of a domain in which nothing answers now convict the rest.

**Link timeouts.** All 21 false evictions were for broken links. The repair made each machine retransmit 145 TCP segments per second, and of 2,000 monitored
links some were always silent for 1.5 T. The timeout now follows the silences that have ended, and is longer during a repair. The cost is that a link that
really breaks then delays its requests for up to 6 T, or 24 T beside an only copy.

**Grants.** The guesses for the needless destage were cache pressure, tombstones and withheld space. A log of the pool's accounts showed 20 queued demands
beside 24 GB of free space. One waiter sets every credit to 0, and only the first waiter was granted, once per round trip. It rejoined with its next write, so
the queue never emptied. Any failure under load could start that. `SpaceReservation.QueueOfDemandsEndsOnceTheyFit` shows it.

**Reported key ranges.** A new replica withholds a cache's size for each home that has not reported at its slice's epoch. The log's base slice had dozens of pieces
that kept moving, so one lagging pool shard withheld 64 to 113 GiB for over 12 s, and 84 controllers waited for it. It now remembers the reported ranges. This has no test of its own.

**Only copies.** A machine that was already being drained fell silent for 5 s. Its 14 unmirrored slices were then offline for 23 s, because a recovery destages the whole slice first.
Its timeout now follows the ended silences too. No run has shown that this suffices.

## The rate

| Build | Controllers | k ops/s from 30 s | Balance of operations | Running machines evicted under load |
|---|---|---|---|---|
| The changes of one machine | 128 | 1,600 | 1.27 to 1.39 | 4 times |
| With the link timeouts and the grants | 128 | 1,700 | 1.23 to 1.41 | None |
| With the link timeouts | 32 | 470 | 1.14 to 1.21 | None |
| And smaller shares for shards with long queues, on the same machines | 32 | 420 | 1.20 to 1.34 | None |

Most requests in flight wait at a few machines, so the last row lowered a shard's share while its latency was 2.5 times the median. The slow machine changes within
seconds, though, and the moves cost more than they gained. The commit "Give shards with long queues a smaller share" has it.

The tunnels limit the rest. With 600 hosts, a link between a host and a shard has 22 requests per second, so nothing is batched. At 16,000 ops/s even the median controller's requests
took 50 ms with its shard half busy, which makes about 2.1 million the most for 128 of these machines. With 40 hosts, one served 28,000.

## The second series

256 machines could not be had, so 64 host machines replaced 125, with the same number of requests in flight. In the runs with 128 controllers, a temporary
patch of the library printed the sends, challenges and replies of requests that took more than 1.5 s.

| Build | Load | Result |
|---|---|---|
| Before the two changes below | Saturation, 128 controllers | 1.61 million ops/s from 30 s. Balance 1.10 to 1.35. One machine evicted, 0.13 s into the load. |
| With the common peak latency | `vireo-databases` at 320,000 ops/s, 128 controllers; a quarter lose power | Flushes had a median of 380 ms, and waited for up to 12 s before the failure. The eviction took 1.7 s and three versions. Requests still waited 8.6 s after it, when the load ended. One machine was evicted as silent during the start. |
| With both | Power loss, 128 controllers, 320,000 ops/s, 128 GB dirty | Evicted after 0.6 s. Longest wait 7.3 s, after 37 s. Redundant after 32 s. No running machine evicted. |

Every history passed its check.

### The long waits of the log's writes

The guess was starvation in the home, by challenges or by moves. The traces show neither. A typical write of 6.2 s waited 6.16 s in its host for its flow's credit, and
was answered 80 ms after it was sent. A closed loop's 1,024 requests per thread collect in its slowest flow. That is back-pressure, and nothing was changed.

### The pause timeout

A controller derived it from its own four mirrors in the last 2.5 to 5 s. The longest pause among 128 machines exceeds that sample far more often than among 8,
and one partner with a short timeout is enough for an eviction.

| Option | Verdict |
|---|---|
| A minimum that grows with the node count | Not built. It also slows the takeovers of a large cluster on quiet machines. |
| The cluster's highest latency | Not built. One noisy machine would slow every takeover, also with 8 controllers. |
| The latency that nine controllers have each seen in 30 to 60 s | Chosen. That is more than a machine and its partners, and clusters of up to 8 controllers are unchanged. The planner already had the samples. |

`SlowNode.PausesOfManyControllersLengthenEveryPauseTimeout` fails without it. The pause timeout then evicted nobody in about 7 minutes with 128 controllers, part of them idle, against
about once per run. None of that time was at saturation, but 2 minutes with 32 controllers were. On these machines the rule raises the timeout to T, which is
its cost: one machine's power loss was detected after 0.46 to 0.51 s.

### Flushes

One flush per second made no [sole writer](sole-writers.md), so each of 3,000 flushes per second asked 128 controllers, and waited for the slowest. A storage machine received
16,600 packets per second for 2,560 requests. The threshold of 8 flushes per second had been chosen with [2 or 3 controllers](database-workload.md). A flush now counts once per 8 controllers.

`databases-32` has as many flush messages per controller. Both runs used the same machines, one after the other.

| | Full flushes | Sole writers |
|---|---|---|
| Packets per second into the median storage machine | 17,000 | 12,100 |
| Flushes: median, p99 | 62 ms, 537 ms | 19 ms, 357 ms |
| Reads and writes: median, p99 | 13 ms, 241 ms | 7.6 ms, 124 ms |
| Longest wait | 1.1 s | 0.9 s |

These volumes have two extents. A volume with more than 32 written extents per flush gains nothing.

### Fewer packets did not raise the rate

At saturation, the median storage machine receives 2.2 packets per operation, and its mirror's round trip grows from 3.5 to 25 ms. The guess was that fewer packets would give up to
1.5 times the rate. 32 controllers changed their transport every 5 s within one run, so all rows have the same machines.

| Transport | Packets in per operation | k ops/s in each phase | Mean |
|---|---|---|---|
| Unchanged | 2.40 | 512, 391, 503, 528 | 483 |
| Mirror links on TCP | 2.07 | 579, 368, 428, 308 | 421 |
| Hosts keep datagrams above 25 ms | 2.21 | 569, 474, 581, 431 | 514 |
| Both | 1.86 | 332, 459, 574, 485 | 463 |
| Everything on TCP | 2.03 | 538, 488, 433, 530, 313 | 460 |

The differences are within the noise, and the switches were not committed. The dips come with the drain of a slow machine, or with the return of one. The best phase had 18,200 ops/s per
controller, which would be 2.3 million for 128. So this build cannot reach 2.5 million on these machines with any of these transports.

### What limits the power loss

The median request took 50 to 90 ms from 3 to 7 s after the failure, against 5 ms before it. Five controllers had half of the traced waits. Their machines received 50 to 135 MB/s, and
their requests spent up to 1.3 s in the shard on average, although three of them had little steal time. The traces do not separate the mirror links from the write-through.
Copies slow down with the event loop's input delay, and these shards were a quarter busy. So, from the code, nothing slowed the copies.

Pacing them by the mirror links' round trip was not built. It would trade one target for the other: 64 GB through 96 tunnels already took 17 s for 95%. The last 250 MB were on
one machine with 40% steal time, which sent 15 MB/s.

### Mistakes

They cost the second saturation run and `databases-128`.

- Three scenarios ran in a row without a barrier. The hosts finished first, and took the previous cluster's start time. That made the second row above, in place of two planned runs.
  `scale_check` now ignores a start time that has passed.
- A power-loss run was killed at a timeout that was too short, with its results. Its nodes kept their ports, and the two runs that were queued behind it never started. It had probably waited
  for a node that was drained as slow, which `scale_check` no longer does.

## Left

- Copies do not yield to requests on a congested link.
- Saturation and flushes have not run on 128 controllers with the two changes. `power-loss-32` has not run with 16 host machines.
- The balancer copies up to 2.8 GB/s of large slices after the log's start, and never stops moving slices at saturation.
- Admin requests do not back off. 125 load generators that start together cause up to 1,900 appends per second for 4 s.
