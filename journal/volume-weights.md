# Weights, and why fair queues did not replace the credit rules

## Problem

Four rules isolate volumes in a controller: the [short queue of heavy volumes](heavy-volumes.md), one block per flow in a [flood](hot-spot-at-scale.md),
[write tokens](scheduler.md#bulk-writers), and a fair queue for bulk requests only. The plan was to replace all of them with one weighted fair queue, which would also implement `--weight`.

All figures are single runs on eight cores of a VM whose other cores were busy.

## One queue instead of the rules

The commit "Experiment: one weighted fair queue instead of the credit rules and write tokens" has it. Every request of a flow beyond its initial credit goes through the
queue, and a batch starts 32 blocks of them. `performance.neighbors --controllers 3 --cache-size 256M --duration 2` gave the light volume's p99 for reads and writes in ms, and the neighbor's ops/s:

| Neighbor | The rules | One queue |
|---|---|---|
| None | 0.5, 0.5 | 0.3, 0.4 |
| 4 KiB writes on 64 MiB | 0.7, 0.8; 386,000 | 1.3, 1.3; 337,000 |
| 1 MiB writes on 64 MiB | 1.0, 1.0; 2,883 | 2.4, 2.3; 3,081 |
| 4 KiB writes on 1 GiB | 2.0, 2.1; 236,000 | 3.9, 3.5; 217,000 |
| 1 MiB writes on 1 GiB | 4.1, 6.2; 1,334 | 4.4, 24.6; 1,433 |
| 4 KiB reads on 1 GiB | 1.1, 1.2; 173,000 | 1.5, 1.3; 156,000 |

The queue was worse beside every neighbor, and so the rules stay. It also fails two simulated tests, which show why. A queue orders only what a shard has received, and a heavy volume's backlog in the network is
still ahead of the light request. And it starts a write whenever it can, so it fills the cache, where every write waits. No simulated test failed without the rule for floods. That rule came from measurements on many machines, which
were not repeated.

## Weights

`performance.volume_limits --controllers 2 --cache-size 256M` saturates two volumes at a depth of 2,048. Cells are the ratio of their rates, for weights of 3 to 1 unless noted.

| Design | 4 KiB reads | 4 KiB writes | 1 MiB writes |
|---|---|---|---|
| The weighted queue for all competing requests | 1.22 | 2.12 | 2.46 |
| The heavy volumes' 256 KiB, divided by weight | 3.41 | 2.84 | 0.82 |
| **The same, but enlarged until each volume's share holds its requests** | 3.26 | 2.82 | 3.17 |

The last gave 0.95 for equal weights, 3.07 for 64 KiB writes, and 7.6 for weights of 10 to 1. A saturated shard serves flows in proportion to their bytes in flight, so credits divide it without a queue or a copy.
With 256 KiB in all, both 1 MiB writers had one request in flight. The price of the larger budget is the light volumes' latency, which was not measured in that state.

Equal weights use the earlier formula. The queues that already existed now use the weights too: bulk requests, tickets and flush passes.
A pool shard's reads beyond 32 go through the same `FairQueue` instead of a FIFO. In the simulator, a read beside 1,000 of another volume then takes less than a tenth of their time. Its gain on real disks was not measured.

## What remains

The target was a p99 of at most twice that alone or 2 ms, and 70% of a volume's commits. The table above misses the first beside uncached writes.
`performance.neighbors --commits`, with three pool nodes on one disk, misses the second everywhere:

| Neighbor | None | 4 KiB writes, cached | 1 MiB, cached | 4 KiB, uncached | 1 MiB, uncached | 4 KiB reads, uncached |
|---|---|---|---|---|---|---|
| FUA writes per second, one at a time | 2,128 | 880 | 819 | 227 | 318 | 320 |

It was [traced later](commits-beside-bulk-load.md). The cached neighbors do not use the disk, so their part is probably the shards' batches and the shared cores. Writes in the pool have two classes and no order by volume:
a commit joins the next group at once, so an order would not shorten its wait.
