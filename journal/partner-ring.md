# Two partners per shard

## Problem

At a p99 of 1 ms a shard's time goes to the kernel, per message. With 7 partners, two records rarely
share one. With two, a crash loads two survivors with 1.5 times their homes, and only they can re-mirror.

## Designs compared

The commit "Give each shard two partners on a ring" has all three in one binary: the default,
`SYMBLOCK_WIDE_REPAIR=1` and `SYMBLOCK_ALL_PARTNERS=1`. Each ran twice: `vireo` at 250,000 ops/s over
datagrams, 8 controllers of one shard, TCP mirror links, and the log's home killed after 9 or 10 s.
Unrelated tests shared the 32 vCPUs, so the tails were useless, and the medians are those of the second
runs. The first two columns differ only after the crash.

| | Ring (chosen) | Repair onto all survivors, then back to the ring | 7 partners |
|---|---|---|---|
| Shard µs per operation, from 5 s until the crash, second runs | 29.2 | 29.1 | 30.3 |
| Median latency in those seconds | 250 to 324 µs | 220 to 256 µs | 316 to 373 µs |
| Re-mirroring | 2.0, 1.9 s | 0.9, 2.2 s | 0.8, 0.6 s |
| Writes that went through to the pool | 25,000, 24,000 | 17,000, 27,000 | 12,000, 11,000 |
| Copied after the crash | 238, 285 MB | 450, 460 MB | 271, 285 MB |
| Map versions after the crash | 45, 48 | 157, 195 | 32, 29 |
| Read misses per second, 5 s after it | 20 to 40 | 370 to 530 | 2 to 3 |
| Busiest over the mean from 5 s after it: operations | 1.06, 1.04 | 1.03, 1.03 | 1.03, 1.04 |
| The same in busy time | 1.05, 1.05 | 1.05, 1.09 | 1.04, 1.06 |

Two partners lower the median by about a quarter, and the CPU time by only 4%: near saturation, a shard
spends what it saves on smaller batches. The rate at a p99 of 1 ms was not compared. They triple the
re-mirroring time with one shard per controller. More receivers did not reliably help, probably because
the two senders are the limit, and the return to the ring then took another 2 s and most of the map versions.

## The ring

The order is derived from the node table, down nodes included, so no format changed. Rejected on paper:

| Rule | Why not |
|---|---|
| Hash order | Shards of one controller or rack are often neighbors, and skipping them gives unequal partner counts. |
| Interleaving the domains by rank | A join shifts the ranks, and with them most partners. |
| Deriving the partners from the slices' placement | With few slices per shard, the moves would change their own goal. |

Shards are inserted one by one at the cheapest of 64 positions. In 12 shapes of 3 to 512 shards, each has
exactly two partners. They are in one domain for 2 of 18 shards in 3 racks, and 10 of 512 in 4.
Removing a controller from the map can move shards that were inserted after it. That cost was not measured.

## Swap chains

Single swaps stall where neighbors differ by less than the noise margin, and those differences add up
along a ring. A chain is judged as one move, so only its ends need to differ. With 8 controllers of 2
shards, one map version after an eviction brings every shard within 1.05 times the mean homes.

Swaps cannot even out mirror work. If the two partners re-mirrored only to each other, equal homes would
leave them with 1.18 times the mean work, by calculation. Using their other partners too gives 1.06, and a
few copies do the rest. The runs above ended at 1.04 to 1.06 in operations, inside the tolerance, so no
such copies started. All shards now converge after a repair. That was measured only in the model below.

## Copies of a join

One of 8 controllers has 1,024 of the copies of 4,096 slices. Equal pairs need 293 more, for slices from
distant pairs.

| Rejoin with 1 shard each | Copies |
|---|---|
| The newcomer takes from its partners, which refill from theirs | 1,530 to 1,600 |
| It also takes directly from distant pairs | 1,730 to 1,780 |
| And the others make no copies among themselves meanwhile (chosen) | below 1,490 |
| 7 partners | about 1,000 |

## Balance

`PolicyComparison.DISABLED_PrintsTheBalanceOfEachSkew` runs 5 skews on 5 shapes, with instant copies.
These are the worst ratios, in operations or work.

| Controllers x shards | After 5 s | After 30 s | 2 s after a crash | 30 s after the rejoin |
|---|---|---|---|---|
| 4 x 1 | 1.12 | 1.04 | 1.03 | 1.03 |
| 8 x 1 | 1.07 | 1.05 | 1.03 | 1.05 |
| 8 x 2 | 1.07 | 1.04 | 1.02 | 1.04 |
| 32 x 1 | 1.09 | 1.05 | 1.05 | 1.05 |
| 128 x 1 | 1.15 | 1.07 | 1.06 | 1.07 |
| All, with the previous planner | 1.12 | 1.06 | 1.06 | 1.06 |

Two partners first broke P5 for a few hot blocks, which only `DISABLED_PrintsTheBalanceOfFewHotBlocks`
showed. One controller kept 4 blocks while another had 2 and had filled up with light slices, so that no
single move gained anything. A penalty on the heavy slices' operations alone removes that minimum.

| 135 cases | Above 1.25 | Worst |
|---|---|---|
| The previous planner | 2 | 1.35 |
| The ring | 4 | 1.31 |
| With the penalty | 0 | 1.20 |

With 256 controllers of 8 shards, a plan takes 38 to 101 ms against 34 to 94, at `-O1` on a loaded machine.
The log left the busiest of them at 1.17 against 1.02, before the penalty.

## Two or four, with several shards

[Four partners](takeover-overload.md#partners) replaced two after measurements with one shard per controller. With two shards, a crash reaches four shards even with two partners each.
`vireo` on a 32-vCPU VM, with 8 controllers of 2 shards and 12 host threads, in three alternating runs. The first had up to 1.1% steal time.

| | 4 partners | 2 partners |
|---|---|---|
| 500,000 ops/s: p50, µs | 564, 192, 212 | 348, 149, 182 |
| p99, ms | 58, 3.5, 1.6 | 34, 0.8, 1.0 |
| UDP sends per operation, of which about two are the request and its reply | 2.80, 3.27, 3.21 | 2.68, 3.08, 3.01 |
| Closed loop, 288 requests in flight, k ops/s | 481, 685, 644 | 597, 741, 676 |
| Its UDP sends per operation | 2.70, 2.82, 2.79 | 2.50, 2.53, 2.53 |
| Crash at 450,000 ops/s: longest stall, ms | 828, 465, 425 | 629, 382, 446 |
| p99 in the last four of the following 8 s, median, ms | 1.45, 2.12, 1.19 | 27, 0.83, 0.51 |

So the count is two unless most controllers have one shard. Each partner then takes 1.5 times its requests until the swaps, which did not lengthen the stall in these runs.
The balance was compared only in the model, whose tests pass with both counts.

Two other ways to fill datagrams did not help:

- **At least 100 µs between a link's sends** cut the sends at 500,000 ops/s from 3.0 to 2.5, but raised p50 by 40 to 70 µs and gave the closed loop nothing: 527, 643 and 668 k ops/s.
  A busy shard's batches grow by themselves.
- **Partners with the same shard index** were rejected on paper. A link joins two shards, so their indexes save no message.

## Both partners in one domain

The insertion left shards with both partners in one failure domain, whose failure unmirrors all their slices. A model of the insertion with random hashes
counted them, twice for each admission order.

| Domains x controllers x shards | 64 positions | All positions | 64, and one cyclic order of the first three domains | Both (chosen) |
|---|---|---|---|---|
| 3 x 3 x 2 | 0 to 2 | 0 to 2 | 0 | 0 |
| 3 x 8 x 4 | 6 to 10 | 4 to 8 | 0 to 4 | 0 |
| 3 x 32 x 4 | 38 to 50 | 10 to 18 | 36 to 82 | 0 |
| 4 x 32 x 4 | 0 to 7 | 0 | 0 to 13 | 0 |

With three domains, only ABCABC and its mirror image have no conflict, and the greedy insertion mixed the two. The search of all positions is quadratic, so it runs only
once two controllers share a domain.
