# 128 controllers with 0.4.0

## The questions

One machine cannot answer these: 256 nodes need more than its cores when idle, so every result there measures the scheduler.

1. Do 128 controllers with default settings serve 2.5 million ops/s, within 1.25 of balance and without a false eviction?
2. Do they keep serving when a quarter of the machines lose power with 60 GB dirty: a stall of at most 2 s, and redundant in 30 s?
3. Do they serve `vireo-databases`, whose hosts flush every volume once a second, through the power loss of one machine?

The first series answered the first two with no, and had no flushes. Its last corrections ran only with 32 controllers, where the log is
2.4 shares and not 9.6, so a second series asks all three of 128 controllers again. [Scaling](../docs/scaling.md) has the method and the figures. Every row below is one run.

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

## Left

- The pause timeout of 62 ms evicts about one running machine per run, mostly while it is idle or the load starts.
- At saturation, single writes to the log wait for up to 28 s. The cause is not known.
- The balancer copies up to 3 GB/s of large slices after the log's start, and never stops moving slices at saturation.
- Admin requests do not back off. 125 load generators that start together cause up to 1,900 appends per second for 4 s.
- No run on separate machines had flushes. The one that was planned did not start.

Two questions for 32 controllers: does another choice between datagrams and TCP raise the rate, and do sole writers relieve a load with flushes?
