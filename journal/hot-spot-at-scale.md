# A hot spot that floods its home

## Problem

With 128 controllers the log is 9.6 shares. A closed loop of 1,024 requests per host machine puts
nearly all 131,000 requests, about 500 MB, in the sockets toward the log's home, which receives 12,000
to 26,000 per second. Credits are per connection, so they bound nothing across 600 hosts. Relief needs
that same machine to report its load, commit a split, copy the pieces and commit again.

There were three causes, and each hid the next: the backlog in the network, the backlog inside the
home, and the home's commits. Every row is one run at saturation from the first second, and none had a
wrong answer. The last three also have the other changes of that day, such as
[turns for busy connections](takeover-stall.md).

| 128 controllers | ops/s | Busiest over the mean |
|---|---|---|
| No change | 177,000 over 45 s | 10 to 12 |
| Only the flooded home's slices move (868d912, reverted) | 102,000 over 60 s | 10 to 13 |
| And they do not wait for splits (5c1361c, reverted) | 143,000 over 60 s | 9 to 13 |
| Send windows and a budget for forwarders (d8712d5) | 314,000 over 50 s, 600,000 at the end | 4.8 at 31 s, by the balancer's estimate |
| And deferred pings, one sample per request, and all pieces moved at once | 287,000 over 45 s | 11 |
| And nothing else moves until they have left (6b80717) | 1,442,000 from 30 s | 1.19 from 30 s |

## The backlog in the network

| Option | Verdict |
|---|---|
| Credits for unanswered requests, from one budget per shard | Rejected on paper. A host would have 3, so 3 requests for an offline slice would block all its others on that shard. |
| A window that follows the queueing delay | Rejected as the only rule. It needs the base round trip, which a host that connects during a flood never sees, and a longer route would close it. |
| The shard adds up the demand that hosts report | Rejected on paper. A backlog that a map reroutes leaves its report behind. |
| A window for bytes in transit, reopened by any reply or by a ping | Chosen: `SendWindow`. The shard only counts pings. [Credits](scheduler.md) have since replaced it. |

The first version let a window grow fourfold at its first ping, before it knew the number of
competitors. 600 hosts then sent 48,000 requests, timed out, and went through forwarders. Every reply
now has the count. The simulator then showed the forwarders as a second way in, with 64 MiB each. They
now share one budget.

A fixed budget of 8 MiB raised the p99 of 600 saturating hosts on one machine from 105 to 214 ms,
against 32 MiB. So it grows to that while a ping takes less than 100 ms. That rule came after the runs
above, whose flooded home needed about 80 ms for 8 MiB.

| One machine, 8 controllers, two runs of 4 s | Window always open | With windows |
|---|---|---|
| 8 hosts, queue depth 256 | 922,000 and 961,000 ops/s | 1,000,000 and 867,000 |
| 600 hosts | 581,000 and 539,000 ops/s | 563,000 and 579,000 |
| Their p99 | 189 and 258 ms | 250 and 214 ms |
| Their slowest request | 293 and 423 ms | 662 and 671 ms |
| Requests of 1 MiB | 4.7 and 4.3 GB/s | 4.4 and 4.7 GB/s |

## The backlog inside the home

With windows alone the balancer saw the home at up to 44 times the mean, and 34,000 to 108,000 ops/s
completed. The explanation, from the code: the home received faster than it mirrored, so the backlog
moved into its memory, and was sampled again at each change of its slice. A request is now sampled
once, and a ping's reply waits while 4 MiB are queued for a mirror that still answers. The second
condition keeps a failed mirror from blocking other slices. `overload_test.cpp` shows the backlog in
the home without that rule. The gains of the two changes were not measured by themselves.

## The home's commits

In the fifth run all pieces were planned to leave within 8 s, and the home kept its load until the
end. The planner counts a move as done once it is planned, so it went on to even out the other shards,
with up to 600 moves in progress. A flooded home's round trip to etcd is longer than the interval
between the others' commits, so it loses every compare-and-swap. That was the first attempt's guess,
which the flood had hidden. The only change in the last run is that a shard stays a bottleneck until
its pieces have left it. They had done so after 21 s.

## Reproducing it cheaply

| Model | Result |
|---|---|
| 16 machines, with 60% of the requests on the log | Recovered in 20 s with and without windows: too few nodes compete for map versions. |
| 64 controllers on one machine, slowed by sleeping per message | Showed the overshoot of the first window. It recovered in 12 s with the code of the fifth run, because etcd was not behind the flood. |
| The simulator with one ingress queue per machine | Showed the forwarders. Its database is not behind that queue either. |

## A slow etcd

A seventh run, at c98b449, had an etcd that committed about 4 versions per second, with many timeouts.
Admitting 256 nodes took 66 s instead of 10. The log left its home after 16 s, but 100 to 290 moves
were in progress from then on, and the ratio from 30 s was up to 2.30 in operations and 1.54 in busy time. A request
waited for 36 s. Each finished copy needed its own
home to win a compare-and-swap.

Pausing every etcd member for 220 ms of each 240 reproduces that on one machine, with `vireo` at 40,000
ops/s. Homes now send finished copies and splits to the planner (3c81847).

| Busiest over the mean, operations | 10 to 15 s | 30 to 35 s | 40 to 45 s | Map versions |
|---|---|---|---|---|
| 64 controllers, before | 5.4 | 3.2 | 1.9 | 117 |
| 64 controllers, after | 1.08 | 1.08 | 1.05 | 60 |
| 128 controllers, after, two runs beside the test suite | 9.8, 10.2 | 10.0, 3.4 | 9.9, 3.4 | 52, 45 |
| 128 controllers, after, with no other work | 2.1 | 1.14 | 1.09 | 128 |

## The planner still lost

The planner's commits were not enough at 128. In one run it committed no decision for 22 s while other
versions went through. Two kinds of proposal competed with it, and both grew as it fell behind: homes
proposed their own reports after 2 s, and each of the other 127 controllers planned every 2 s in case the
planner could not reach etcd. A fresh proposer has the newest map, while a loser first reads etcd twice,
so the planner lost nearly every race once it had lost one.

Both fallbacks now need evidence: the planner says once per second whether it is stalled. A report that
is overdue is sent again instead. Each row is one run of 128 controllers on 22 vCPUs, with etcd paused as above.

| Busiest over the mean, operations | 10 to 15 s | 20 to 25 s | Worst from 30 s |
|---|---|---|---|
| 40,000 ops/s, before | 10.3 | 3.4 | 3.4 |
| Reports are sent again, but every controller still plans | 3.6 | 2.0 | 1.13 |
| Only the planner plans (chosen) | 1.14 | 1.08 | 1.10 |
| And it has priority in conflicts | 1.19 | 1.08 | 1.11 |
| Saturation, before | 10.0 | 8.0 | 2.8 |
| Saturation, chosen | 1.45 | 1.09 | 1.07 |

The priority was two changes: no back-off for the planner, and a retry as soon as the winner's version
is announced, without a read. In the simulator, against 31 other proposers and a 220 ms round trip, a
change of the planner waited for 16 versions without them, 11 with the first, 14 with the second, and 10
with both. It is still waiting for its doomed append when the next race starts. They gained nothing above,
so the commit "Remove the planner's priority in conflicts" took them out.

In `simulate_scale`, both changes to the commits together cut the map versions in 6 s of balancing from
241 to 40 at 256 controllers. With a 45 ms round trip to etcd, they cut the repair after the loss of 30
machines from 7 s and 171 versions to 0.42 s and 9.

The evictions of the earlier runs were not part of this. In the two runs whose logs I read, all came
within 2 s of the first placement and before the load, when 128 processes on 22 vCPUs adopt 4,096 slices
at once. These runs use `failure_timeout = "2s"`, as those on separate machines did, except for the
first row.

## The onset

The log starts under a fixed load, on separate machines. Each row is one run.

| Design | Controllers, k ops/s | Lowest total rate | Busiest controller below 1.5 after | Longest wait |
|---|---|---|---|---|
| 0.1.0 | 128, 640 | 42% | | 13.9 s |
| The home reports a slice above 6,000 ops/s at once; late reports count | 128, 640 | 93% over 3 s | 10 s | Not recorded |
| It also reports an assumed demand while hosts have a backlog | 56, 196 | 94% over 1 s | 2 s | 2.5 s |
| The same | 128, 640 | 98% over 2 s | 5 s | 3.0 s |

The wrong guess was that a flooded home sees the flood. Its network delivered about 5,000 of the log's 48,000 requests per second,
so it reported nothing, and the pieces then flooded their next homes. Only the hosts know the demand, and a request carries just one bit of it.

One block in transit per flow, from 256 competing flows of a volume, shortens the home's input queue. Unconditionally it starved the log at saturation
of 8 controllers, with a p99 of 3 s, so it needs a quarter of the shard's load. Its gain was not measured by itself.

## Left

Relief takes about five map versions in sequence, at 15 to 20 per second, and a copy out of the flooded home. Admissions and admin requests still compete with the planner.
