# Capacity after a failure, and replica sizes in the map

**Problem.** Four machines were 76% full, without a warning. One failed, the rebuild stopped at 95%, and `status` kept saying that redundancy would return.
The planner only counted replicas, so a [replacement could stay on a shard that could not hold it](uneven-replica-sizes.md). That was 39 of 65 failures in 100,000 seeds.

## Where the sizes are

The options were compared by their cost on paper. Only the last was built.

| Option | Cost |
|---|---|
| A size in each base slice | One report of a node rewrites a quarter of 32,768 entries in a cluster of eight, and every host applies it. |
| Sizes in the planner's memory, from metrics | Any node proposes an eviction, which names the replacements. It would not have them. |
| A summary for each shard in its node's entry | Chosen. It lists the replicas above 1/64 of the capacity, and has the mean of the others. |

A large cluster lists no replica, because the hash makes them equal. A shard reports once a figure has changed by a quarter of the fullest shard's free space, and
at least by 1/32 of its capacity. So an empty pool makes no map version. While a copy is blocked anywhere, the tolerance is 1/64.

## The planner

It still balances by count, which needs no report. Sizes add three rules:

- A replacement goes to a shard that stays within 93%, and is reassigned if its shard cannot hold it and another can.
- A shard that is full, or lacks the space for its replacements, moves other replicas away.
- A move needs a target that stays within 90%, and is cancelled above 93%. A source's space counts as free only once its move has ended, or two moves could wait for each other.

That replaced the lowering of a node's weight, which took 8% steps, stopped at 60% and lasted until a restart.
`ReplicaSize.LargeReplicaIsRebuiltOnAShardThatHasSpace` now passes. The planner makes no exchange of two replicas, so a few large ones can still block a rebuild. `status` then says so.

Of 1,500 prefilled seeds from 3002000000, one ended without redundancy before the change. Of the first 700, none did afterward. Those counts are too small to compare.

## The figures

`usable_bytes` now excludes the largest failure domain, and the earlier figure is `storable_bytes`. Keeping the old meaning would have left scripts and dashboards with the number that
caused the problem. Nodes that are down count, because the figure would otherwise fall during an outage, to that after a second failure.

The blocked bytes are a forecast from the map, so `status` shows them before the copy has stopped. A shard also reports a copy that found no space, which covers
rounding and full file systems. `tests/system/test_pool_capacity.py` has the four machines at 76%, and a rebuild that finishes at 100% of `usable_bytes`.

## Preallocation

A deployed pool node allocates its files, and punches no holes. Refusing to start without the space would have stopped an upgrade on an overcommitted file system,
so only a new node refuses. The code for full file systems stays, for such nodes, local clusters, and copy-on-write file systems.

Two nodes that started together on one file system both passed the check, and their allocations left 0 bytes. A node now allocates 16 MiB at a time, and repeats the check before each step.
One that stops is sparse, and returns its free segments once it is admitted.

The zeros that [small commits](durable-latency.md) write ahead are still needed, because an allocated block's first write changes metadata too.
