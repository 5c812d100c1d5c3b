# Balancing the load

## Problem

Hashing leaves the controller of a log with 7.5% of the requests at 1.5 times the mean of 8, and at
19 times the mean of 256. The first planner evened out slice counts only. A policy for load has to
converge within 10 s, stay still under noise, and not turn large writes into writes that span slices.

## Policies compared

The planner runs against sampled synthetic traffic, 2,000 requests per second and controller, with
4,096 slices and copies that finish by the next plan:
`balancer_test --gtest_also_run_disabled_tests --gtest_filter='PolicyComparison.*'`. Each row changes
one thing. Ratios are the busiest controller's expected host operations and work over the mean.
Moves include swaps. One seed.

| 8 controllers, the log | After 10 s | After 30 s | Moves in 30 s | Copies | Moves in the next 30 s |
|---|---|---|---|---|---|
| default | 1.05, 1.03 | 1.02, 1.03 | 63 | 23 | 0 |
| paused | 1.51, 1.35 | 1.51, 1.35 | 0 | 0 | 0 |
| no splits | 1.04, 1.04 | 1.04, 1.04 | 483 | 261 | 0 |
| pieces of 1/2 | 1.04, 1.04 | 1.04, 1.04 | 483 | 261 | 0 |
| pieces of 1/4 | 1.07, 1.05 | 1.04, 1.03 | 265 | 120 | 0 |
| no mirror work | 1.04, 1.11 | 1.04, 1.11 | 32 | 7 | 41 |
| no noise term | 1.03, 1.02 | 1.01, 1.01 | 106 | 44 | 6 |
| no hysteresis | 1.01, 1.01 | 1.01, 1.01 | 11680 | 4763 | 11497 |
| no smoothing | 1.04, 1.04 | 1.04, 1.04 | 87 | 28 | 3 |

| 8 controllers, 30% on 1 MiB | After 10 s | After 30 s | Moves in 30 s | Copies | Moves in the next 30 s |
|---|---|---|---|---|---|
| default | 1.03, 1.01 | 1.03, 1.01 | 101 | 74 | 0 |
| paused | 3.09, 2.38 | 3.09, 2.38 | 0 | 0 | 0 |
| no splits | 2.40, 1.69 | 2.40, 1.69 | 2230 | 1464 | 53 |
| pieces of 1/2 | 1.05, 1.06 | 1.03, 1.03 | 743 | 272 | 0 |
| pieces of 1/4 | 1.04, 1.03 | 1.04, 1.03 | 196 | 117 | 0 |
| no mirror work | 1.06, 1.43 | 1.02, 1.43 | 225 | 189 | 0 |
| no noise term | 1.03, 1.02 | 1.01, 1.01 | 165 | 121 | 0 |
| no hysteresis | 1.01, 1.01 | 1.01, 1.00 | 11695 | 4577 | 12000 |
| no smoothing | 1.04, 1.04 | 1.04, 1.04 | 115 | 85 | 0 |

| 32 controllers, 30% on 1 MiB | After 10 s | After 30 s | Moves in 30 s | Copies | Moves in the next 30 s |
|---|---|---|---|---|---|
| default | 1.06, 1.02 | 1.03, 1.01 | 591 | 634 | 0 |
| paused | 10.28, 7.44 | 10.28, 7.44 | 0 | 0 | 0 |
| no splits | 9.60, 6.76 | 9.60, 6.76 | 1001 | 611 | 22 |
| pieces of 1/2 | 1.05, 1.04 | 1.03, 1.03 | 885 | 300 | 0 |
| pieces of 1/4 | 1.05, 1.04 | 1.03, 1.03 | 653 | 556 | 0 |
| no mirror work | 1.04, 1.13 | 1.04, 1.59 | 868 | 864 | 0 |
| no noise term | 1.02, 1.02 | 1.01, 1.01 | 833 | 738 | 8 |
| no hysteresis | 1.02, 1.02 | 1.02, 1.01 | 21308 | 14772 | 18890 |
| no smoothing | 1.06, 1.04 | 1.05, 1.04 | 554 | 591 | 0 |

The default splits above 1/4 share into pieces of 1/16. The other piece sizes split above twice
their size. These runs predate the fixes under "What failed" from "Every slice was evaluated" on.

- **Splits** are what makes the promise reachable: without them a hot extent above one share stays
  where it is. Below one share they are still worth it, because moving a few hot pieces replaces
  hundreds of cold copies, each with up to a whole slice's dirty data.
- **Mirror work** must be counted. Otherwise the pieces get new homes and keep one mirror.
- **Hysteresis** is the difference between no moves and 400 per second. The term for the measured
  noise and the smoothing gain little at this rate. They were kept for lower rates and bursts, where a
  fixed 3% is inside the noise; that gain was not measured by itself.

## The input: counted work, not busy time

Busy time is not proportional to load. With 30% of the requests on one extent and the balancer
paused, the hot controller has 3.0 times the mean host operations and 1.3 times the mean busy time at
saturation: the others run smaller batches, which cost more per request. A policy driven by busy time
would see almost nothing to fix, and could not tell which slice to move. So work is computed from
request types and sizes. Its constants are estimates, not fits. They matter little, because small
pieces give every shard the same mix of requests. The measured busy time then comes out within 1.01 at
saturation.

That holds only for cores of equal speed. On 128 machines the operations were within 1.19 of the mean
and the busy time only within 1.33. So busy time is now a slow correction: a shard above 1.12, and more
than 0.08 above its ratio of operations, gains a penalty of 0.04 shares of work per second, up to 0.4.
Dividing busy time by work, the obvious estimate of a core's speed, was rejected on paper: beside a hot
spot it makes every other shard look slow.

To slow one real shard, `perf record -g -F 50000` sampled its thread, under `log-hot-spot` at 30,000
ops/s. From 15 s its busy time was 1.33 to 1.37 of the mean without the correction, and at most 1.10
with it. Operations stayed within 1.03 in both, since mirror work can move by itself.

Per-slice counters on the data path were not built. A sample has everything that the slices, the
split keys, and `top`'s volumes and hosts need, for one decrement per request: 1.1 ns per request in a
loop at one sample in 16, queue included, and 5.6 ns when every request is sampled.

## Moves with a stored target

Single steps, each to a partner, would have to diffuse a hot spot through its 8 neighbors, and stall
where the difference between neighbors is below one piece. That was rejected on paper. A move names
any pair of partners, and the map stores it, so it also survives the planner. With 256 controllers:

| 8,192 slices | After 10 s | After 30 s | Moves in 30 s | Copies | Moves in the next 30 s |
|---|---|---|---|---|---|
| The log | 1.07, 1.03 | 1.04, 1.03 | 1405 | 1194 | 17 |
| 30% on 1 MiB | 1.05, 1.04 | 1.05, 1.04 | 5643 | 3081 | 39 |

With 8 shards on each of them and 32,768 slices, one block of the log is 0.6 of a shard's share, and
the busiest controller ends at 1.15.

Two controllers could not move a slice between their shards at all, because no node could have two
copies. The syncing copy may now be on another shard of the mirror's node.

## What failed

- **Stateless hysteresis.** A correction that exceeded one plan's budget stopped as soon as the shard
  was just inside the tolerance, and noise triggered another burst of 32 swaps later. A plan now
  continues with the shards of the previous one.
- **Pieces started without history.** Their shards waited three more rounds in case they were split
  again, so 64 KiB on 32 controllers still had 2.9 times the mean from 5 to 10 s. They now inherit
  their parent's count of hot rounds.
- **Every slice was evaluated** while any shard was outside its tolerance: 92 to 261 ms per plan with
  2,048 shards, on the thread that answers heartbeats. Only slices near such a shard are evaluated
  now, at most 4,096 per pass: 29 to 57 ms, both at `-O1` on a loaded machine.
- **Merges fought the counts.** On an idle cluster the merge moved a cold piece to its neighbor, and
  count balancing moved it back: 1,800 map versions in 30 s in a simulator seed. Cold pieces are now
  exempt from load moves.
- **A restarted controller stayed empty** for a minute under `pgbench`. The offline model showed three
  defects, each now a test. Slices that were hot for a second or two kept all other shards waiting
  for splits that never came (0% of the keys, others at 1.44); that wait now ends after 6 rounds.
  Taking the busiest slices first gave the newcomer its load with 7% of its share of the keys; it now
  fills up in key order first. And a hot spot that paused every other second was never split (2.8).
  The variance now also ignores changes of the total, and the tolerance is at most 20%; the gains of
  those two were not measured by themselves.

## The cost of a move

A swap raised the slowest request of its second by 2 to 4 ms, far more than its round trips. Reading
the code showed one cause: the control loop encodes a snapshot after most versions, and held the lock
that a shard needs to apply a delta. They now have separate locks.

| The slowest request of a second: medians of three runs | No move | Swap | Both copies |
|---|---|---|---|
| Before | 1.7 to 1.9 ms | 3.9 to 5.8 ms | 5.4 to 7.0 ms |
| After | 1.5 to 1.6 ms | 1.9 to 2.8 ms | 1.6 to 2.4 ms |

The lock's gain was not measured by itself: in between, hosts also stopped waiting for the map before
they take a reply, and the event loop got faster. Single seconds still reach 8 to 9 ms, against 4.7 ms
without a move. The cause of those is not known.

## A few hot blocks on controllers with several shards

The [independent check](independent-check.md) put 90% of the requests on 16 blocks, with 6 controllers
of 2 shards. 30 s after a rejoin, one controller had 4 blocks and 1.35 times the mean, and three had 2.
The balancer had given the other traffic to the shards with one block. Moving a block would then have
raised the shards' squared excesses by about 0.20 and lowered the controllers' by 0.25, which is less
gain than noise could explain.

The sum now has a penalty for a controller's operations beyond 1.15 times its share. It is 0 with one
shard. These are the highest ratios of `TrafficSimulation` after three restarts each:

| Controllers x shards | Hot blocks | Without the penalty | With it |
|---|---|---|---|
| 6 x 2 | 16 | 1.35 | 1.07 |
| 6 x 2 | 17 | 1.27 | 1.05 |
| 4 x 2 | 11 | 1.31 | 1.06 |
| 8 x 2 | 22 | 1.31 | 1.06 |
| 6 x 3 | 23 | 1.18 | 1.18 |
| 8 x 4 | 38 | 1.15 | 1.15 |

In ten such cases, the moves in 30 rounds of steady traffic each totaled 259 without it and 263 with it.
A larger weight for all controllers' squares was not tried, since it would also weigh their noise more.
