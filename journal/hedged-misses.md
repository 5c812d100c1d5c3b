# Read misses: one replica or both

In `vireo-sustained`, 5.3% of the requests miss the cache, so a p99 of 1 ms needs more than four fifths of the misses
within that time. A miss goes to the in-sync replica with the fewest pending operations from that shard.

The commit "Hedge a slow read miss to the second replica" also asks the other replica after 400 µs, and takes the first
reply. The runs are those of [disk-pacing.md](disk-pacing.md), and the cells are the share of requests above 1 ms.

| | 110,000 ops/s | 160,000 ops/s |
|---|---|---|
| One replica, without pacing | 5.2% | 10.6% |
| Hedged, without pacing | 5.4% | 13.9% |
| **One replica, with pacing** | 0.84%; 0.4 to 0.6% in similar settings | 0.99% |
| Hedged, with pacing | 0.53% | Spoiled by the backlog of an earlier setting |

The guess was that hedging would avoid a replica that is collecting. But a burst of destage goes to both replicas at
once, and here all pool nodes also share one disk, so the second read waits in the same queue. It was reverted.
Separate disks were not measured, and might favor it.
