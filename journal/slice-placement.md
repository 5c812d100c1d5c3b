# Placing homes and mirrors

## Problem

A takeover moves a controller's slices to their mirrors, so the mirrors' placement decides the load
right after a failure. Connections and batching want few partners per shard. A start, a restart or a
rejoin should reach an even layout in few map versions, because every process adopts each of them.

All figures come from the planner alone, with copies that finish at once (`tests/unit/map/map_builder.hpp`).

## Choosing the mirror

The obvious rule, the partner with the fewest copies, gives perfectly even counts and the worst
possible takeover. Homes are assigned round-robin, so the least loaded partner is the same one each
time a home comes up. Adding the number of slices that the pair already shares to the cost breaks
the cycle. Homes per surviving controller right after one of 8 is evicted, with 4,096 slices:

| Cost of a partner | 1 shard | 4 shards |
|---|---|---|
| Its copies | 512 to 1,024 | 512 to 1,024 |
| Twice its copies, plus the pair's slices | 585 to 586 | 584 to 588 |

## Choosing the partners

The [ring of partners](partner-ring.md) has replaced the rules of this section.

Partners are a function of node and shard IDs, so nothing is stored and a membership change leaves
most of them in place. Two rules were rejected on paper. Pairing shards of equal index divides the
cluster into disconnected groups, between which no swap can move load. Hash rings alone do not give
each of 8 controllers all 7 others. So up to 12 controllers pair their shards with an offset per
controller pair, and larger clusters use the neighbors on 4 hash rings.

| Controllers x shards, slices | Versions to a healthy first layout | Partners per shard | Rejoin: rounds, copies (its share) | Homes per controller afterward |
|---|---|---|---|---|
| 8 x 1, 4,096 | 2 | 7 | 32, 997 (1,024) | 512 |
| 8 x 4, 4,096 | 2 | 7 | 8, 1,000 (1,024) | 512 |
| 128 x 4, 8,192 | 4 | 6 to 9 | 2, 180 (128) | 60 to 65 |
| 128 x 16, 32,768 | 4 | 6 to 10 | 2, 688 (512) | 243 to 260 |

With 128 controllers a rejoin copies about 40% more than its share: the newcomer can take copies
only from its partners' slices, and their other partners then even out among themselves.

## Start and restart

Placing slices as nodes arrive would give everything to the first two and move most of it again.
The first placement therefore waits for the configured node count, with a timeout. After a planned
stop no slice gets a mirror until every controller has restarted, and a clean slice without a mirror
changes its home without copying, so one version evens the homes out and names all mirrors.
