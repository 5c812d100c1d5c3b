# Detecting slow nodes

## Problem

Every volume has slices on every node, so one that pauses for 50 ms of every 100 is every host's p99,
and never reaches a failure timeout. A wrong verdict under saturation removes capacity when it is short.

## Options

| Signal | Result |
|---|---|
| Busy time or queue length | Not built. It is high on a healthy controller with a hot spot. |
| Latency of hosts' requests | Not built. It includes the mirror and the pool, so a slow node's partners look slow too. |
| Heartbeat round trips: 20 ms, and 10 times the other peers', for 10 s in a row | Release 0.1.0. It drained a controller that ran for 10 ms in 400. It missed 50 ms in 100, whose mean lag is 12.5 ms, and ignored pool nodes and disks. Its limit cannot be lowered, because one plan occupies a healthy control loop for up to 100 ms. |
| Latency of the shards' requests to mirrors and to the pool | Chosen. None of them waits for a third node. |

A shard times one request per link and tick, and weights it by its duration, so that a pause counts for
the time that it lasts. An idle or drained mirror gets empty barriers. A shard has only two partners, too few
for a comparison, so the planner compares. [The control plane](../docs/control-plane.md#slow-nodes) has the
rules. These came from reasoning, not from failed runs:

- Only a window's worst node counts, since a node with a slow link also measures its partners as slow.
- A node with 1.5 times its peers' work is exempt. A drain would move a hot spot, or add to a rebuild.
- The required count of slow windows grows with the peers' counts. With uniform packet loss, some node
  would otherwise reach a fixed count by chance.

A pool node is drained rather than evicted, which keeps two replicas. Reads avoid it at once. Durable
writes wait for it until its replicas have moved, which takes far more than 5 s with real amounts of data.

## One machine

`performance.slow_nodes --rate 100000 --cache-size 512M`: 8 controllers, `vireo`, one run each.

| Pauses | Moves per shard | p99 before, ms | p99 in each second of the fault, ms |
|---|---|---|---|
| 50 ms of 100 | 32, as for other drains | 0.5 to 2.3 | 55, 53, 51, 44, 29, 1.6 |
| 50 ms of 100 | 256 | 0.2 to 0.5 | 53, 52, 42, 0.3 |
| 30 ms of 40 | 256 | 0.2 to 0.6 | 129, 33, 31, 0.4 |
| 150 ms of 2,000 | 32 | 0.3 to 1.4 | 77, 1.1, 47, 1.0, 55, 0.5, 0.2, 0.3 |

In the last row each pause evicts the controller, and the third eviction readmits it as drained.
The drain copies dirty data, so fuller caches take longer.

There was no verdict at saturation, in 35 s on 32 cores (792,000 ops/s) or in 20 s with the cluster and
the load on 2 cores (121,000).

## Separate machines

8 storage machines and one host machine with 4 vCPUs each, default settings, and `vireo` at 20,000 ops/s on
512 MiB. Traffic passes through tunnels that use the machines' cores, and processors differ by up to a factor of 2.
The healthy p99 was mostly 17 to 50 ms. Each row is one run, and none had an I/O error or a wrong answer.

| One machine has | Drained after | Healthy p99 after | Longest wait | Evictions of its controller |
|---|---|---|---|---|
| 30 ms of delay | 2.3 s, its pool node after 4.4 s | 5 s | 0.43 s | 0 |
| 2% loss | Never | It did not rise | 0.21 s | 0 |
| 100 Mbit/s | 3.9 s | 10 s, and then 26 to 157 ms | 6.4 s | 1 |
| The same again | 3.6 s | 8 s | 3.5 s | 0 |
| The same, with all homes swapped first and 1,024 moves per shard (chosen) | 3.1 s | 4 to 5 s | 2.5 s | 2 |

In the fourth row the slow controller was still the home of 132 slices 3 s after the verdict. An ordinary
drain gives some slices to distant pairs, which needs two copies, the first from the old home. The last row
also had a shorter [pause timeout](failure-detection.md), and its evictions may account for the gain.

The last run ended with a saturating load, during whose prefill a controller without an injected fault was
drained: 206 ms against 8.8 ms. The same machine had been reported as slow in an earlier run. Whether it was,
or only collected the closed loop's queue, is not established. Latency alone cannot tell the two apart.

## Not detected

- A delay below 4 ms, or 20 ms in the pool, and one between a host and a controller only.
- A lack of bandwidth, or a slow disk, once the node is empty. It is resumed, and drained again for twice as long.

## Delays that hit every node

A verdict first needed 3 more slow windows for each one of an average peer. With one random controller of 8
delayed every 500 ms, a test then drained one that had been chosen 9 times of 20. The factor is now 8, and the
worst peer is left out, so that two slow nodes do not hide each other.
