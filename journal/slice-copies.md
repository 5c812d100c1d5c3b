# Slice copies by list, on other threads

This design was first reverted, because its p99 was worse. It was restored once that tail had
[another cause](takeover-overload.md), with the limits per batch of the table's second row.

## Problem

Re-mirroring should reach 2 GB/s with a p99 of 5 ms. With two partners per shard, two survivors send
everything while they serve 1.5 times their homes. A controller that returned with its cache was also
copied to from nothing.

## Roofline

2 GB/s is 488,000 blocks a second. At the [6 µs per block](takeover-stall.md#roofline) that a push costs
its two shards, that is 2.9 cores, mostly on the two busiest shards. So the payload must leave the shards.

## Designs

The home now sends a list of versions and slots. The receiver keeps what it has, and its copy thread reads
the rest from the home's slots. The connection arrives at the shard's port and is passed to the thread,
because a further port could collide in existing configurations. No slot is pinned: a changed one fails
its header or checksum test, and the home pushes that block as before.

Each row is one crash under `vireo` at 290,000 ops/s, with 8 controllers of one shard and at most 0.5%
steal time. The caches were not full, and the builds differ in unrelated changes too. p99 is per 100 ms.

| Design | Cache | Copied | Time | GB/s | p99 meanwhile |
|---|---|---|---|---|---|
| The shards push on the mirror link | 4 GiB | 415 MiB | About 0.7 s | 0.6 | 40 to 67 ms |
| Copy threads, one list and 128 blocks per batch | 4 GiB | 417 MiB | 0.65 s | 0.7 | 50 to 111 ms |
| Copy threads, those limits only for planned moves | 2 GiB | At least 297 MiB | 0.23 s | At least 1.4 | 67 to 110 ms |

Both targets are missed, and the peak p99 was higher with the threads. The wrong guess was that copying
caused the tail: it stayed when the payload left the shards. The probable cause is the two survivors'
own overload with write-through, which was not profiled. Limits per batch throttle a repair most when
batches are long, which is when it must end soonest.

In the last run the victim rejoined at 232,000 ops/s. Most windows had a p99 of 0.3 to 1.3 ms, and the
worst 19 ms.

## Returning controllers

While a slice has a retained copy, all its writes go through to the pool. The home's dirty blocks are
then normally a subset of that copy's, so it only drops blocks. After re-mirroring has ended, the same
comparison reuses a dropped copy's slots, if the balancer happens to return the slice before they are
released. The balancer does not prefer such slices.

One of 4 controllers, with 1,150 MiB dirty, was paused until its eviction, under 1,000 writes/s of 256 KiB to 1 MiB. These
are single runs on an overloaded machine, so the times say little.

| It resumes | Copied until it has its share again | Health is `ok` after |
|---|---|---|
| After re-mirroring | 1,592 MiB | 2.6 s |
| At once | 56 MiB | 3.4 s |
