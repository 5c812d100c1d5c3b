# The backlog of a takeover

## Problem

A crash at 450,000 ops/s stalled requests for 330 to 650 ms. The targets are 100 ms at 80% of the headline rate, 250 ms at that rate and for a pause, and re-mirroring
at 2 GB/s with a p99 of 5 ms. **All are still missed.** The changes below remove repeated work from the stall. What remains is a lack of CPU time.

## Method

Temporary counters in every event loop, per 10 ms, and the times of each slow request's steps. Switches chose the variant. Each trial started 8 controllers of 2 shards and 1 GiB on a 32-vCPU VM,
ran `vireo` on 12 host threads for 8 s, and killed the log's home. The caches were not full. In series 3 and 4, hosts had their own CPUs (`--separate-cpus --pin-shards`), which leaves
four for the pool, the copy threads, the control loops and etcd. Each figure is one crash, and a * marks more than 1% of steal time. Equal trials differ by a factor of up to two.

## The limit

| | At 450,000 to 480,000 ops/s |
|---|---|
| Requests that need the victim, as home or mirror | A quarter. They wait 25 to 90 ms for the map, and then go to four shards. |
| What each of those shards must keep, since an unmirrored slice cannot swap | One share, or 28,000 to 30,000 ops/s |
| What such a shard serves, with write-through and challenges | 20,000 to 30,000 ops/s |
| The same without write-through (unsafe) | 35,000 to 38,000 |
| What 14 shards serve while a backlog drains | 520,000 to 600,000 |
| Host threads | 70 to 85% busy before the crash, and saturated after it |
| Pool writes | 20 to 90 ms. The pool shards take 1.0 to 1.5 CPUs, and the copy threads 1 to 2. |

So from about 400,000 ops/s on, the four partners' backlog grows until their slices are mirrored, whatever the balancer does. Copies ran at 0.5 to 2.4 GB/s meanwhile.

## Series 1: the unchanged code

| Variant, at 450,000 ops/s | Stall, ms |
|---|---|
| Unchanged; at 360,000; a pause | 441, 439; 307; 625 |
| Nothing writes through (unsafe) | 466 |
| Swaps from one flow computation | 352 |
| Both | 395 |
| Both, no conflict at an activation (unsafe), and unthrottled copies | 268 |

The slowest writes were challenged twice. Their first confirmation waited more than 200 ms for its connection's turn, and "in sync" then voided it. A host sent a confirmation
as a datagram only after slow *replies*, which a takeover's first requests have not had. The swaps arrived 50 to 70 ms after the eviction.

## Changes

| Change | By itself |
|---|---|
| Challenges and confirmations are datagrams, and the connection only repeats a late one. | From the challenge until the host has it: 3 to 20 ms instead of up to 100. Switching it off gave 442 ms against 408*. Few of the slowest writes are still challenged twice. |
| A home that stays keeps its time for conflicts, and a promoted mirror uses its last record and barrier. | Not measured alone. The simulator needs no challenge after a takeover and its "in sync". |
| A shard with a backlog returns a request whose slice has moved, instead of forwarding what the host also resends. | Not measured alone. |
| One computation of flows between partners chooses the swaps. | 352 ms against 440. It keeps the shards without a backlog within about 15% of each other. |
| The planner proposes the eviction alone, with those swaps. | The swaps arrive with the first map, at 20 to 90 ms, instead of at 80 to 150. That map itself is no earlier than from a race of all nodes. |
| No node saves its map in the first 250 ms. | It took 55 ms of CPU time on 7 nodes, 30 to 50 ms after the crash. |
| An urgent "in sync" is a report to the planner, and no proposal of its own. | Within the noise. It removes competing proposers. |

| Series | ops/s | With the first five switched off | With them |
|---|---|---|---|
| 2 | 450,000 | 536* | 408*, 399, 309* |
| 2 | 360,000 | 307, in series 1 | 199, 189 |
| 3 and 4 | 480,000 | 735*, 605 | 343, 369 |
| 3 and 4 | 400,000 | 491, 277 | 250, 280, 256*, 182, 298, 586*, 508*; a pause 318 |
| 4 | 330,000 | 272 | 166 |

The last column mixes the variants of the next table. Those at 400,000 and 330,000 ops/s all delayed some copies.

## Not kept

| Attempt | Result |
|---|---|
| Copies start after 150 ms | 245 ms in series 2, where copy threads took the hosts' CPUs. |
| Copies wait for the backlog, for up to 250 ms | 675*, 410* and 596 ms at 480,000 ops/s. A shard that writes through never ends its backlog there. |
| Under a backlog, only the busiest slices are copied, after 20 ms of counting | 443*, 1,043* and 579* ms at 480,000 ops/s, and 182 to 508* at 400,000. The unmirrored share of the requests fell no sooner. |
| Copies that ignore the hosts' delay | They end 100 to 300 ms sooner. The stall is within the noise. |
| A nice value of 10 for copy threads | 399 against 408* ms |
| Four partners | 402 against 408* ms |
| No lower credit for a flooded shard | 579* and 508* ms |
| A controller's shards evenly spaced on the ring | Only modeled. The load after the swaps falls from 1.27 to 1.21 shares, but an upgrade would move most copies. |

## Open

- Beyond about 200 ms of backlog, requests wait in their hosts for the connection's credit, and unevenly: some for 1 s, while the shard answers in 100 ms.
- The first copies start before any request is counted, so three quarters of a 1 GiB cache's slices are copied in no useful order.
- The [early witness](short-takeover.md#the-early-witness) would raise the partners' capacity by a third, and free the pool's CPUs. Without write-through, one crash at 480,000 ops/s
  stalled for 260* ms although its eviction took 130. It is the remaining redesign.
- One run of five crashes and rejoins at 240,000 ops/s, with 4 GiB caches, one shard and 2% of steal time, had a longest stall of 2.05 s. Three crashes stalled for 158 to 482 ms. The other
  two began with a backlog of 1 to 1.8 s, which had appeared 2 to 7 s after a rejoin, and was not traced. Its saturation stalled for 3.8 s. In a trace of an overload, the slowest requests were
  writes to one shard that had waited 3 s in their hosts.
