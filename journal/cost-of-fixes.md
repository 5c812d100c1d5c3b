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

## With the confirmation of senders

Two later series of the same runs, each on a fresh 32-core VM and alternating with 0.2.0. The second build has the change of
[refusals under overload](refusals-under-overload.md). Runs marked * had 6 to 8% steal time.

| | 0.2.0 | 18e9b55 | 0.2.0 | With fewer refusals |
|---|---|---|---|---|
| Saturation, thousand ops/s | 199*, 403, 393 | 335, 352, 342 | 424, 396, 407 | 374, 352, 240* |
| Longest stall at saturation, s | 5.3*, 1.7, 1.8 | 12.5, 7.5, 16.7 | 2.2, 3.3, 2.0 | 4.2, 9.9, 14.2* |
| Longest stall with crashes, s | 6.8*, 3.8, 1.5 | 2.8, 1.1, 1.7 | 3.6, 4.8, 3.7 | 2.0, 3.0, 5.0* |
| Running nodes drained or evicted | 0*, 0, 1 | 0, 0, 0 | 1, 1, 2 | 0, 0, 0* |
| Busiest controller over the mean, with crashes | 1.11*, 1.12, 1.16 | 1.15, 1.22, 1.19 | 1.37, 1.28, 1.36 | 1.17, 1.17, 1.23* |

No run had an error or a wrong answer during the crashes. 0.2.0 exceeded 2 s or drained or evicted a running node in all six runs.
The newer builds exceeded 2 s in three of six, so **the limit of 2 s is missed**. Their saturation is 11 to 14% lower than that of 0.2.0.

## With the ordering of refused writes

The same runs on another fresh 32-core VM, without steal time during the crashes.

| | 0.2.0 | 28bc8b7 |
|---|---|---|
| Saturation, thousand ops/s | 436, 462, 428 | 389, 439, 346 |
| Longest stall at saturation, s | 2.0, 1.7, 2.2 | 4.7, 1.9, 7.9 |
| Longest stall with crashes, s | 1.1, 0.4, 5.4 | 0.7, 2.4, 1.1 |
| Running nodes drained or evicted | 1, 0, 3 | 0, 0, 0 |
| Busiest controller over the mean, with crashes | 1.29, 1.12, 1.35 | 1.19, 1.14, 1.17 |

No run had an error or a wrong answer during the crashes. One of the newer build's 15 crashes stalled for more than 2 s, so **the limit is still missed**.
Its median saturation is 11% lower than that of 0.2.0. It was not run beside the build before it, so this series does not show what the ordering gains.

The rate at 1 ms, from `performance.headline --systems symblock --duration 4 --warmup 5 --min-rate 100000 --max-rate 400000 --trials 4`, on one more VM:

| | 0.2.0 | 28bc8b7 |
|---|---|---|
| Highest passing rate, thousand ops/s | 238, 283, 260 | 238, 238, 238 |
| Lowest failing rate | 260, 308, 283 | 260, 260, 260 |
| Longest stall at 200,000 ops/s, ms | 45, 46, 34 | 51, 51, 49 |
| At 283,000 | 147, 45, 53 | 332, 341, 375 |

The median is one step of the search lower, which is 8%. The durable workload has still not been measured.
