# What the fixes of 0.5.0 cost

0.4.0 (e14f4e27) and 4d017aee ran alternately, three times each, on one VM with 32 AMD EPYC vCPUs. The suspects were the XXH3 hashes
[in frames](equal-checksums-in-transit.md) and [in the pool](equal-checksums-in-pool.md), and [the admission by the pool's rate](admission-by-pool-rate.md).

- CPU time per operation in the controllers is within 2% of that of 0.4.0, for `vireo` and for `vireo-databases` in tmpfs.
- **The crash's stall in `vireo` was longer**: 685 and 1,327 ms, against 343 and 417. The cause was not traced.
- **On a disk that is too slow for the flushes, reads and writes now wait for seconds**, and two runs of three served less than the offered rate. Flushes still wait for up to 12.5 s.

## Method

Each build ran its own `performance.headline` and load generator, with a new cluster per trial. A run was these three trials, in this order:

```sh
run_trial() {
  TMPDIR=$1 PYTHONPATH=tools python3 -m performance.headline --systems symblock --shards 2 --threads 12 --separate-cpus \
      --pin-shards --duration 5 --trials 1 --workload $2 --min-rate $3 --max-rate $3 --warmup $4
}
run_trial /var/tmp vireo 480000 32
run_trial /var/tmp vireo-databases 200000 8
run_trial /dev/shm vireo-databases 200000 8
```

A trial measures 15 s, and destroys a controller after 5. The two percentages above 1 ms are of the reads and writes in the first and the last 5 s.
A wrapper around the driver printed more fields of the report, and read `symblock_pool_waits_total` after the warm-up's first second, 1 s before its end, and after the trial.
*Pool waits* is the increase between the last two readings, in the seven surviving controllers. 0.4.0 has no such counter.

The rows list every trial in the order of the runs. Those marked * had more than 2% steal time. No trial had an I/O error or a wrong answer.

## `vireo` at 480,000 ops/s

| Build | Steal time, % | Above 1 ms, % | p50, µs | Longest stall, ms | Longest read; write outside the log, ms | Controllers; pool nodes, µs per operation | Pool waits |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 1.3 | 1.23, 1.13 | 259 | 417 | 393; 405 | 27.3; 1.13 | |
| 4d017aee | 1.3 | 0.39, 4.06 | 324 | 1,327 | 682; 1,135 | 27.4; 1.08 | 0 |
| 0.4.0* | 2.6 | 1.53, 2.70 | 267 | 343 | 326; 343 | 27.2; 1.09 | |
| 4d017aee | 0.2 | 0.08, 0.60 | 226 | 685 | 311; 684 | 26.8; 1.04 | 0 |
| 0.4.0* | 8.5 | 41, 11 | 607 | 2,257 | 999; 1,210 | 26.6; 0.97 | |
| 4d017aee* | 17.6 | 100, 100 | 2,348,811 | 5,817 | 4,726; 5,359 | 25.0; 1.22 | 1,103 |

Only the trial with 0.2% steal time passed, so this series does not compare the rates at 1 ms. The last two trials had long stalls before the crash too, and the summary omits them.

In the other two trials of 4d017aee, the longest write took 1.7 and 2.2 times as long as the longest read. In those of 0.4.0, they were within 6%.
The counter shows no wait for the pool in those two, from the warm-up's first second on. Two trials per build are few, and 0.4.0 [has stalled](release-figures.md#the-headline-rate) for 199 to 430 ms at this rate with two replicas.

## `vireo-databases` at 200,000 ops/s, with the pool on the disk

The served rate includes about 3,000 flushes per second.

| Build | Steal time, % | Served, k ops/s | Above 1 ms, % | Commits/s | Longest flush, s | Longest read; write, s | Controllers; pool nodes, µs per operation | Pool waits |
|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.1 | 203 | 6.8, 9.2 | 4 | 18.2 | 0.8; 0.8 | 32.5; 3.2 | |
| 4d017aee* | 8.8 | 135 | 65, 99 | 115 | 12.5 | 9.2; 12.3 | 50.6; 5.5 | 325,380 |
| 0.4.0* | 2.7 | 203 | 16, 5.6 | 1,521 | 7.5 | 0.3; 0.3 | 34.0; 6.2 | |
| 4d017aee | 0.2 | 161 | 64, 73 | 173 | 7.9 | 7.2; 12.3 | 45.5; 5.0 | 372,394 |
| 0.4.0* | 25.1 | 202 | 59, 85 | 81 | 15.6 | 2.6; 6.5 | 31.9; 4.0 | |
| 4d017aee | 0.7 | 202 | 54, 9.3 | 1,703 | 6.6 | 2.2; 5.0 | 37.6; 6.8 | 241,030 |

The admission is meant to delay writes here. But reads wait too, and no trial kept its flushes within 2 s. Why reads wait was not traced.

In the second trial of 0.4.0 and the third of 4d017aee, stalls fell to about 0.1 s for several seconds, which probably explains their commits.
The disk's rate was not recorded, and [is known to vary](release-figures.md#flushes-that-wait-for-10-s), so these commit rates do not rank the builds.

## The same with the pool in tmpfs

| Build | Steal time, % | Above 1 ms, % | Commits/s | Longest flush, ms | Controllers; pool nodes, µs per operation | Pool waits |
|---|---|---|---|---|---|---|
| 0.4.0 | 0.9 | 2.86, 2.59 | 14,451 | 374 | 42.0; 9.2 | |
| 4d017aee | 0.9 | 3.54, 2.56 | 13,547 | 400 | 42.5; 9.5 | 0 |
| 0.4.0 | 1.5 | 4.16, 3.44 | 13,644 | 387 | 42.1; 9.1 | |
| 4d017aee | 0.1 | 1.20, 0.88 | 15,451 | 382 | 42.3; 9.7 | 0 |
| 0.4.0* | 27.1 | 70, 63 | 1,427 | 665 | 28.6; 6.5 | |
| 4d017aee | 0.1 | 1.36, 0.63 | 15,822 | 391 | 41.9; 9.6 | 0 |

The pool nodes take about 5% more CPU time per operation. In the one pair with equal steal time, 4d017aee had 6% fewer commits. No trial passed.

## Not measured

The highest rate at 1 ms, saturation, large requests, a few hosts with deep queues, and data larger than the cache. No build had only one of the suspected changes.
The load generator's threads poll, so their CPU time does not show what the hashes cost a host.
