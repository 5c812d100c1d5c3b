# Pool placement and several disks

## Problem

0.1.0 gave each shard the same number of replicas. Three nodes of 500 MiB and three of 2 GiB returned
`ENOSPC` at 38%. A machine had one disk. A node with 3.3 GiB that restarted after 0.7 s caused 5.3 GiB of copies.

## Weights

A shard's extent count varies by the square root of its mean: 8% for 170 extents, and 0.1% for a TiB.
With weights in proportion to capacity, the smallest shards would therefore fill first. The weight is the
mean that leaves space for three such deviations. The threshold for a move went from 5% to 2%, because
it is lost capacity. Balancing by used bytes was not built: it moves data whenever hosts write or trim.

With the sizes above, sequential writes reached 94.2%, 95.4% and 95.5% of `usable_bytes`. A fourth run,
which did not wait for the end of the first moves, reached 85%.

## Several disks

| Option | Result |
|---|---|
| One process, with a state for each shard | Not built. Eviction, draining, storage IDs, old copies and the disk watchdog are all per node, and each would need a second form. A process also cannot exit while one disk blocks a thread. |
| One pool node per disk, all in the machine's failure domain | Chosen. It needs only `init --pool-disk`, and costs a process and a map entry per disk. |

Wrong guess: that placement needed no change for this. No replica could move within a failure domain, so
with two domains a new disk would have stayed empty. A move's target may now share its source's domain. It is
dropped if the other domain's replica is evicted, so no write is acknowledged by one domain alone.

systemd does not order the unit of a further disk after the machine's etcd member.

## A node that returns

Replacements kept copying while the returned node compared its replicas, and the balancer then moved
them back. They now pause at its admission, as they already did after SIGTERM. In one run, a node with
3,602 MiB restarted after 0.7 s: 308 MiB were copied away and 195 MiB back, and health was `ok` after 1.7 s.
A delay before every rebuild would avoid those too, but prolongs each real failure, and was not built.
