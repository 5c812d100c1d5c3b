# Credits and the scheduler

## Problem

A shard's load was limited by fixed credits, a send window in each host, a count of pings, deferred
pings, a bulk queue, a turn queue and three mirror windows. None knew of volumes. The send window also
assumed that a reply proves the arrival of earlier requests, which is false with datagrams.

## Credits

[Credits from one budget](hot-spot-at-scale.md) had been rejected because a few waiting requests would
stop a host. They are now per volume, reads have their own, waiting requests have a second budget, and a
pending reply grants more before any request has finished. That replaced the fixed credits, the send
window, the ping count and deferred pings.

The first version had credits only per volume, and two mistakes that came from assuming few volumes
per host. A host of `vireo` uses 3,000, so their initial credits bounded nothing: connections now have a
credit too. And hosts kept each idle flow for 10 s, which made [each map version slow](long-steps.md).

## What stayed

Commit c11811d has switches for the first two. Each figure is one run.

| Mechanism | With it | Without it |
|---|---|---|
| Turn queue: saturation, k ops/s | 490, 484 | 274, 411 |
| Copy window: a crash's stall, ms | 417, 289 | 341, 1,250 |
| Copy window: re-mirroring, s | 1.8, 1.1 | 1.6, 2.1 |

The turn queue leaves the backlog in the kernel, where requests share a receive. A scheduler sees only
requests that were already received. The evidence for the copy window is weak: the last run also had
connection credits, and followed an overload. The window for the mirror's cache space stayed untested,
since nothing else protects that space.

The bulk queue and the bulk window are now the scheduler's bulk class. Copies and destage are ordered by
slice, not by volume, since a slice holds blocks of all volumes.

## Before and after

8 controllers of one shard and 512 MiB, 8 host threads, 1 to 4 s per run, on a shared 32-vCPU VM. Each
column pair alternated. The first pair ran beside a test suite. "Before" is cc3f2a1. Only the third
"after" has connection credits and that day's other work on the request path, and it had no copy window.
All three still kept idle flows.

| Load | Before | After |
|---|---|---|
| `vireo` at saturation, k ops/s | 479, 504, 504 | 490, 484, 467 |
| Its p99, ms | 428, 596, 294 | 245, 214, 243 |
| `vireo` offered 3,000,000 ops/s, k ops/s | 450 | 461, -, 471 |
| 600 hosts, 99% on one slice, balancer paused, k ops/s | 149, 190, 169 | 135, 141, 150 |
| `mixed`, k ops/s | 17.4, 18.1 | 15.8, 24.2, 23.2 |
| 1 MiB requests, ops/s | 3,880, 4,422, 3,706 | 3,673, 3,975, 4,657 |
| 8 hosts at depth 256, k ops/s | 755, 828, 717 | 687, 786, 922 |
| A crash's stall at 350,000 ops/s, ms | 1,885 | 1,094 |
| The same at 280,000 ops/s | 617 | 417, 289 |

No run had an I/O error or evicted a running node. The flooded shard is 9 to 26% slower in every pair.
Its cause was not profiled.

## Bulk writers

A bulk writer filled the cache to 80%, where every write waits for destage. Bulk writes now get half of
the destage rate from 70% on. A hard stop there would starve them under sustained small writes.

In the simulator, with a pool of 60 MiB/s, the first two versions still reached 79%. Writes now stay in
the scheduler until the mirror can take them, which alone was not enough. The minimum rate, 12.5 MiB/s
per shard, exceeded the other half of the destage rate. With 3 MiB/s the samples stay at 70% or below. The
latency of another volume has [its own entry](heavy-volumes.md).

## Waiting requests

Each event retried every waiting request of its slice. Waking them per lock would still retry all at
each unlock. They are now grouped by reason, and a group's retry ends at the first request that returns
to it. For 300 writes across one boundary in the simulator:

| Different first blocks | Retries without groups | With groups |
|---|---|---|
| 1 | 455,327 | 3,336 |
| 8 | 244,703 | 3,103 |

With a cache of 512 KiB the count still exceeded 12,000. The probable cause is that the shard's intents
are exhausted, so that the whole group alternates between two reasons.

Such waits also fed the host's [congestion estimate](congestion-collapse.md). A host now pings a shard
that has a late request, and counts the latency only from the last ping that was answered.
