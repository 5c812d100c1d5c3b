# Hot blocks

## Problem

A block has one home, so no placement balances it. With 30% of 232,000 ops/s on one block, its home had 2.4
times the mean, and the whole cluster's p99 was 20 to 72 ms.

All figures are single runs of 2 to 18 s on one 32-vCPU VM, with 8 controllers of one shard and 600 hosts:
`symblock bench --workload narrow-hot-spot --set 'hot_spot_size="4K"'`. A ratio is the busiest controller's host
operations over the mean. A leader counts at the home and a follower at the shard that answered it, so forwarding alone
gains nothing.

## Options

Other shards [combine](../docs/protocol.md#combined-requests) equal requests. With 150,000 reads per second of one block:

| A shard sends the next leader | Ratio | p50 | p99 after the first second |
|---|---|---|---|
| Never: hosts send to the home | 7.99 | 185 µs | 2.5 ms |
| When the previous one is answered | 3.8 to 4.2 | 175 µs | 0.3 ms |
| **Then, after 500 µs or 16 requests** | 1.04 | 435 µs | 0.9 to 2.1 ms, with 1.6% steal time |

Without the wait, groups grow only until the home keeps up, so it stays nearly saturated, and has no time for other
volumes. That has the best latency for the hot block, and breaks P5. With the wait, busy time was 1.28 of the mean,
including the first second.

| Load | Before | After |
|---|---|---|
| Reads of one block, saturation | 431,000 ops/s, ratio 7.99 | 1,113,000 ops/s, 1.13 |
| 30% of 232,000 ops/s on one block, 70% writes, from 4 s on | 2.4, p99 26 to 61 ms | 1.05, p99 0.6 to 0.8 ms |
| The same at 150,000 ops/s, where the reads stay below the threshold | | 1.21, and `status` names the block |
| fio through the agent, one job of depth 32 on one block | 73,000 ops/s, 8.0 | 69,000 ops/s, 1.60 |
| Four such jobs, each on its own block | 354,000 ops/s, 3.84 | 252,000 ops/s, 1.30 |
| The same through a controller's NBD port | | 148,000 ops/s, 1.31 |
| Four jobs, Zipf 1.2 on 256 MiB, 70% writes | 309,000 ops/s, 1.06 | 338,000 ops/s, 1.09 |

A closed loop pays for the hop and the wait with throughput. Its depth also bounds the groups: 32 requests on 7 shards
are 4.6 per leader, and a ratio of 1.25 needs 6.4.

## Runs of requests

That bound came from sending each request to the next shard. A host now sends 16 in a row to one shard, which fills its
group. `performance.hot_blocks --cache-size 256M --duration 3`, one fio job, one run each:

| Case | ops/s | Ratio | `status` |
|---|---|---|---|
| Reads of one block, depth 32 | 55,000, against 69,000 on another VM | 1.00, against 1.60 | |
| Zipf 1.2 with 70% writes, depth 32 | 76,000 | 1.58 | Names the block. Its 14,500 requests per second are below the threshold. |
| 512-byte appends, for 9 s on a busy machine | 1,000 | 1.81 | Names the current range |

The appends leave a slice after 2 s, so none was ever hot for three rounds, and `status` was silent. It also missed two
blocks with one home. It now names the hot slices of any controller above 1.25, once some controller has been for 10 rounds.

## Rejected without building

- **Caching replies** needs leases, and so a clock, or an invalidation round in every write.
- **A flag in the map** takes three balancer rounds and a map version. A mark in the replies takes 100 to 200 ms.
- **Letting each combining shard decide** that a range has cooled. Each sees too few samples in a large cluster. Leaders
  carry their follower counts instead, and only the home decides.
- **Completion records for followers** would change the record format. Only first attempts are combined instead.
- **A lower threshold.** 7 shards send up to 14,000 leaders per second, so below that rate they add latency and remove
  little. Balancing 1,000 requests per second would take a wait of 45 ms.
- **Combining sequential 512-byte appends.** Each waits for its predecessor, so there is nothing to combine.

## What remains

At most 16 shards combine a range, which leaves the home 32,000 leaders per second. More would need a tree. A combining
shard that cannot reach the home delays its part of the requests until the link or the hosts time out.
