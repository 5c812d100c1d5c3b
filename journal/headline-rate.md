# The headline rate on the way to 0.4.0

[The release's runs](release-figures.md) came later. These are the earlier series, each beside 0.3.0 on the same VM.

## With hosts on their own CPUs

Every trial, in the order of the runs, on AMD EPYC family 25. A test of 4 s before them had shown less than 5% steal time, so such a test does not predict the next minutes.

| Build | k ops/s | Above 1 ms before the crash; after it, % | Longest stall, ms | Steal time, % |
|---|---|---|---|---|
| 0.3.0 | 477, 378, 337, 318 | 100 in all | 38,861, 22,922, 21,058, 21,193 | 63, 52, 28, 50 |
| 36b118c8 | 477, 378, 337, 318 | 78 to 100 | 17,434, 13,109, 2,314, 2,793 | 37, 19, 22, 27 |
| 0.3.0 | 477, 378, 337, 318 | 30 to 100 | 20,814, 21,670, 5,303, 1,527 | 19, 41, 17, 9 |
| 36b118c8 | 477 | 100; 100 | 6,470 | 11 |
| | 378 | 1.07; 1.2 | 480 | 2.6 |
| | 337 | 0.62; 0.29 | 288 | 1.5 |
| | **357** | 0.46; 0.34 | 213 | 0.2 |
| 0.3.0 | 477 | 9.3; 9.9 | 1,518 | 0 |
| | 378 | 2.8; 0.22 | 523 | 0 |
| | 337 | 1.7; 0.58 | 328 | 0.1 |
| | **318** | 0.84; 0.39 | 210 | 0 |
| 36b118c8 | 477 | 0.13; 0.13 | 275 | 0 |
| | **602** | 0.27; 0.63 | 455 | 0 |
| | 676 | 99; 100 | 6,738 | 0.1 |
| | 638 | 27; 100 | 3,629 | 0.1 |

### A later build on a second VM

Single trials with the same options and CPU family. All failed, without an I/O error. They cannot tell steal time from a regression since 36b118c8.

| Build | Pool nodes; replicas | k ops/s | Above 1 ms, % | Longest stall, ms | Steal time, % | CPU per operation of controllers; pool nodes, µs |
|---|---|---|---|---|---|---|
| cf7cf860 | 4; 2 | 602 | 100; 100 | 16,580 | 13 | 31.8; 1.14 |
| cf7cf860 | 4; 3 | 602 | 100; 100 | 16,289 | 12 | 32.8; 1.61 |
| cf7cf860 | 4; 3 | 542 | 100; 100 | 13,063 | 1.6 | 25.0; 1.17 |
| 0.3.0 | Default | 337 | 32; 31 | 849 | 6.7 | 36.7; 1.68 |
| cf7cf860 | Default | 602 | 100; 100 | 12,275 | 5.8 | 29.6; 0.89 |
| cf7cf860 | Default | 482 | 92; 100 | 3,232 | 6.7 | 29.0; 0.90 |

On a third VM, the same code was overloaded in six trials at 477,000 to 602,000 ops/s, with 8 to 39% steal time. The first, at 477,000 with `--warmup 10`, recorded a history through its crash.
Its 8.4 million operations had no violation. No history was checked at a rate that passed.

## With hosts off the shards' CPUs

A prerelease build (513945d3) and 0.3.0's code with the same load generator, which keeps its threads off pinned shards' CPUs. No run had an I/O error or a wrong answer.
0.3.0's first run had up to 3% steal time, and the others had none. Each search applies [the rule of 1 ms](../docs/performance.md#the-rate-at-1-ms) through a crash:

```sh
headline --systems symblock --duration 5 --warmup 32 --shards 2 --threads 12 --min-rate 260000 --max-rate 800000 --trials 4
```

| `vireo` | 0.3.0 | 0.4.0 |
|---|---|---|
| Highest passing rate, k ops/s | None, 344, 321 | 456, 456, 425 |
| Its longest stall, ms | 189, 258 | 428, 645, 334 |
| At 456,000 ops/s: requests above 1 ms before the crash, % | 100, 11, 35 | 0.65, 0.08, 0.36 |
| From 5 s after it | 100, 4.4, 3.8 | 0.51, 1.0, 1.9 |
| Longest stall, ms | 23,671, 1,466, 2,147 | 428, 645, 384 |
| Controller CPU per operation, with polling, µs | 36.5, 29.1, 29.2 | 27.3, 26.8, 26.5 |

## Each change by itself

| Change | Gain |
|---|---|
| [Relayed shard times](relayed-shard-times.md) | 11 to 24% in a closed loop |
| [One checksum pass, and less logic](request-logic.md) | 5 to 8% of a shard's CPU time |
| [`recvmmsg`](datagram-input.md) | About 4% in a closed loop |
| [Pinned shards](cpu-placement.md) | 1 to 5% in a closed loop, and up to a quarter of its p99 |
| Two partners | A p99 of 0.8 and 1.0 ms instead of 3.5 and 1.6, at 500,000 ops/s |

## With those changes

8a86f90a, with `headline --duration 5 --warmup 32 --shards 2 --threads 12 --min-rate 260000 --max-rate 800000 --trials 4`.
0.3.0's first run had up to 1.9% steal time, and failed even at 279,000 ops/s. The others had at most 0.1%. Hosts could still run on the shards' CPUs.

| | 0.3.0 | 8a86f90a |
|---|---|---|
| Highest passing rate, k ops/s | None, 344, 369 | 563, 425, 425 |
| Its longest stall, ms | 349, 567 | 501, 436, 358 |
| At 456,000 ops/s: requests above 1 ms before the crash, % | 100, 4.2, 18 | 0.04, 1.2, 1.1 |
| From 5 s after it | 100, 6.5, 9.5 | 0.06, 0.03, 0.09 |
| Longest stall, ms | 17,435, 790, 748 | 372, 439, 485 |
| `vireo-databases` at 80,000 ops/s: longest stall, ms | 1,936, 114, 1,402 | 129, 639, 97 |
| Its requests above 1 ms before the crash, % | 4.6, 9.9, 5.2 | 7.1, 4.1, 6.1 |
| Deep queues with one shard, k ops/s | 754, 815, 876 | 730, 999, 902 |

The search is sensitive: two runs failed its first rate by a tenth of a percentage point, and so never tried a higher one.
At 604,000 ops/s, the first run had a median of 32 ms, so its capacity was near that rate.

## After hold and confirm, before any speed work

A prerelease build (437851f6) and 0.3.0's code with the same load generator, with at most 1.7% steal time. No run had an I/O error, a wrong answer or a false eviction.
Each trial is `headline --systems symblock --duration 4 --warmup 5`, which applies [the rule of 1 ms](../docs/performance.md#the-rate-at-1-ms) through a crash.
For one rate, add `--trials 1 --min-rate RATE --max-rate RATE`.

| `vireo` | 0.3.0 | 0.4.0 |
|---|---|---|
| **`--shards 2 --threads 12 --min-rate 220000 --max-rate 500000 --trials 4`** | | |
| Highest passing rate, k ops/s | 232, 407, 407 | 299, 299, 270 |
| Its longest stall, ms | 115, 225, 329 | 173, 250, 180 |
| At 332,000 ops/s: requests above 1 ms before the crash, % | 1.6, 0.8, 0.5 | 1.4, 2.4, 3.1 |
| From 5 s after it | 0.3, 0.1, 0.1 | 0.8, 1.7, 1.1 |
| p50, µs | 205, 179, 154 | 213, 207, 193 |
| Longest stall, ms | 305, 225, 302 | 261, 342, 273 |
| Controller CPU per operation, µs | 36.9, 35.7, 33.8 | 35.7, 35.0, 35.4 |
| [Challenges](../docs/protocol.md#hold-and-confirm) per write | | 0.23, 0.23, 0.23 |
| **One shard, at 226,000 ops/s** | | |
| Requests above 1 ms, the worse of before and after, % | 1.01, 0.07, 0.57 | 1.3, 1.7, 23.5 |
| Longest stall, ms | 101, 61, 75 | 85, 145, 217 |
| Controller CPU per operation, µs | 28.5, 27.3, 27.7 | 28.4, 27.9, 29.8 |
| **One shard, without a crash: `saturation --duration 8 --warmup 5`** | | |
| k ops/s | 455, 455, 472 | 472, 483, 477 |
| Longest stall, s | 1.6, 1.5, 1.1 | 2.0, 1.3, 1.2 |
| Controller CPU per operation, µs | 17.3, 17.3, 16.7 | 16.7, 16.2, 16.5 |
| Challenges per write | | 0.37, 0.42, 0.42 |

With one shard, no passing rate is known for 0.4.0: on a slower VM, 190,000 ops/s had 1.4, 4.6 and 3.5% above 1 ms.
One run through a crash at 200,000 ops/s with `--history` had no violation in 3.0 million operations.

With flushes, neither build keeps p99 within 1 ms at these rates:

| `--workload vireo-databases`, one shard | 0.3.0 | 0.4.0 |
|---|---|---|
| **80,000 ops/s and commits** | | |
| Longest stall, s | 9.5, 1.3, 1.0 | 0.70, 0.05, 0.60 |
| Commits/s | 2,233, 5,160, 3,098 | 5,880, 15,905, 6,003 |
| Reads and writes above 1 ms, the worse of before and after, % | 99, 5.2, 3.0 | 2.8, 2.8, 4.1 |
| **80,000 ops/s, `--set commit_logs=0`** | | |
| Longest stall, s | 0.12, 0.10, 0.33 | 0.62, 0.32, 0.08 |
| Above 1 ms, % | 2.8, 2.1, 2.3 | 3.2, 2.1, 2.0 |
| Controller CPU per operation, µs | 40.1, 38.1, 37.0 | 31.6, 28.6, 30.4 |
| **180,000 ops/s, `--set commit_logs=0`** | | |
| Longest stall, s | 8.0, 3.9, 6.0 | 8.1, 5.9, 0.9 |
| Above 1 ms, % | 21, 8.4, 10 | 16, 10, 7.8 |

The last load [nearly saturates the disk](where-the-time-goes.md#what-stands-in-the-way-of-twice-the-rate).
