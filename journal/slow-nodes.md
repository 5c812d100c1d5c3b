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
- Packet loss of a pool node, or of a controller whose hosts use only TCP, unless it raises the mean latency.
- A lack of bandwidth, packet loss or a slow disk, once the node is empty. It is resumed, and drained again for twice as long.

## Delays that hit every node

A verdict first needed 3 more slow windows for each one of an average peer. With one random controller of 8
delayed every 500 ms, a test then drained one that had been chosen 9 times of 20. The factor is now 8, and the
worst peer is left out, so that two slow nodes do not hide each other.

## Noisy machines, packet loss and full caches

A second series had the same shape, with a host machine of 8 vCPUs. Most machines had 10 to 37% steal time, and one up
to 63%. The healthy p99 was 20 to 60 ms. Each row is one run, and none had an I/O error or a wrong answer.

| One machine has | k ops/s | Reaction | p99 | Longest wait |
|---|---|---|---|---|
| 30 ms of delay | 8 | Drained after 2.4 s | Healthy after 4 s | 0.9 s |
| The same, while a recovered node was still drained | 10 | None | 71 to 116 ms throughout | 0.24 s |
| 2% loss | 10 | Drained after 11 s | 48 to 136 ms until then | 0.46 s |
| 100 Mbit/s, while the noisiest node was drained | 20 | 3 evictions, one of a healthy peer | Up to 2.2 s, for 15 s | 4.9 s |
| 100 Mbit/s | 16 | Evicted, readmitted, and drained after 4.7 s | Healthy after 10 s | 4.8 s |
| The same, with readmission as drained (below) | 16 | Evicted after 3.8 s | Healthy after 6 s | 2.7 s |
| A disk with 100 IOPS, `vireo-durable` on 100 volumes | 5 | Drained after 2.8 s, and then evicted | 36 to 153 ms, against 35 to 62 | 1.0 s |

Machines without an injected fault were drained several times under load, at 22 to 74 ms against 4 to 15 ms. They were
slow by any measure that the cluster has, but they held the only drain that 8 nodes allow.

| Problem | Change | Evidence |
|---|---|---|
| [Idle nodes were drained](network-faults.md) at 14 ms. A window then has about 5 probes. | The minimum is 10 times higher without host requests. | A unit test, and no drain in 10 idle minutes on those machines |
| A recovered node blocked the drain of a slow one, for up to 64 minutes. | Its delay is divided by 16 while another waits. It still doubles, so two nodes cannot alternate quickly. | A unit test |
| Loss raises p99 and causes waits of 200 to 400 ms, but hardly changes the mean. | The planner also compares the fractions of requests that hosts retransmit. | The table below. It has not run on separate machines. |
| Beside a bulk writer, a healthy controller was drained at 4.2 ms against 0.6 ms. The other caches were 60% dirty, and writes waited 3.4 s. | The minimum is 5 times higher for a cache that is more than half dirty, while its peers take 0.4 ms or more. | [A light volume beside a heavy one](heavy-volumes.md#vireo-beside-a-bulk-writer) |

**Reverted:** "Readmit a controller as drained if its link was only congested". Its 6 s lie within the range of the runs
without it, and every brief link failure then removed a controller for 30 s or more.

`performance.slow_nodes --rate 220000 --warmup 3 --duration 12 --healthy-seconds 3 --patterns PATTERN`, on an idle
32-vCPU VM, with two partners per shard, one run each:

| Pattern | Drained after | p99 before, ms | p99 in each second of the fault, ms |
|---|---|---|---|
| `controller-5:50:50` | 2.7 s | 0.57 to 0.66 | 352, 382, 235, 134, 143, 117, 1.7, 1.1, 0.85 |
| `pool-2:80:20` | 1.9 s | 0.43 to 0.49 | 0.44, 0.80, 0.91, 0.83, 0.87, 0.93, 0.80, 0.80, 0.95 |
| `controller-2:2%` | 1.8 s | 0.40 to 0.55 | 0.57, 4.8, 10.4, 0.62, 0.63, 0.69, 0.80, 0.80, 1.18 |

At this rate a controller that runs half of the time is overloaded, and its drain takes 4 s. At 150,000 ops/s the
p99 is 0.41 ms in the fourth second, against 0.26 to 0.33 ms before.

## 30 minutes at saturation

`performance.slow_nodes --patterns none --duration 1800` ran twice on VMs with 8 vCPUs, before the rule for packet loss.
Neither run had an eviction, a drain or an I/O error.

| Options | ops/s | Steal time |
|---|---|---|
| `--controllers 8 --threads 4` | 93,000 | 22% |
| `--controllers 4 --threads 2` | 119,000 | 9% |
