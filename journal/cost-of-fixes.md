# What the fixes of 0.3.0 cost

0.2.0 (339aeee) and 104af18 ran alternately on a quiet 32-core VM, with 8 controllers of one shard and 4 GiB. Each run had 40 s of
`vireo` at saturation, and then 130 s at 240,000 ops/s. A controller was killed every 25 s, and returned with an empty cache 8 s later.

| | 0.2.0 | 104af18 |
|---|---|---|
| Saturation, thousand ops/s | 380, 444, 437 | 452, 456, 365 |
| Longest stall at saturation, ms | 2,376, 2,169, 2,001 | 1,595, 2,651, 2,516 |
| Longest stall with crashes, ms | 503, 1,515, 4,720 | 331, 284, 497 |
| Busiest controller over the mean, with crashes | 1.12, 1.17, 1.14 | 1.11, 1.12, 1.11 |

No run drained or evicted a running node, or had an error during the crashes. The saturation ranges overlap, and the last run waited
56 s for the host's CPUs. 0.2.0 exceeded 2 s in only one run of three here, so this machine shows its collapse weakly.

The rate at 1 ms and the durable workload have not been measured. Mirrors now keep FUA blocks dirty for longer, which may affect the latter.
