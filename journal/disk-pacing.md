# Pacing destage and collection against read misses

## Problem and roofline

With data of four times the cache, 0.1.0 held a p99 of 1 ms only at a fraction of what the disk can carry. One operation of
`vireo-sustained` costs 0.053 misses, 0.89 written blocks, 0.9 blocks that collection reads, and 0.007 to 0.02 syncs.
The test disk, which all pool nodes share, takes 10 µs per random read and 1.1 µs per sequentially written block. If
reads cost the same, that is 2.5 µs per operation, or 400,000 ops/s. The average load was not the problem, but three bursts:

1. A cache that crossed its threshold destaged 2% of its size as fast as the pool took it.
2. Groups then grew up to 8 MiB, which occupy the disk for 2.3 ms.
3. Collection read two segments of 1.5 MiB at once.

## Each change by itself

One cluster ran on an idle 32-vCPU VM while a temporary hook switched the settings: three times 1 s per setting at 110,000
ops/s with 64 MiB caches, and twice 2 s at 160,000 with 128 MiB. Cells are the share of requests above 1 ms in the median
second. The second run had 1.9% steal time, and a setting that fell behind spoiled its successors, which are left out.

| Setting | 110,000 ops/s | 160,000 ops/s |
|---|---|---|
| Before | 5.2% | 10.6% |
| Only paced destage: 1.25 blocks per block that becomes dirty | 1.3% | 3.5% |
| All: that, transfers of 64 KiB, and groups that wait 3 ms for 32 slots | 0.84% | 0.99% |
| All but paced destage | 4.1% | 9.2% |
| All but split transfers | 0.88% | 2.8% |
| All but split writes | 0.44% | 3.0% |
| All but waiting groups | 0.50% | 2.0% |
| Transfers of 32, 128 and 256 KiB | 0.51, 0.53, 1.05% | 32 KiB fell behind |
| Groups of 32 slots instead of split writes | 1.25% | Fell behind |
| Pool shards that poll | 0.43% | |

The guess was that the order in the disk's queue mattered most. It was the controllers' bursts, which also delayed plain
writes. Differences below a factor of two are within this method's noise.

Kept are paced destage and transfers of 128 KiB. Since a fixed size can fall behind, the window grows with the backlog, and
pacing ends when a cache is 70% dirty or collection has lost a third of its headroom. Waiting groups and polling for misses
showed no clear gain.

A miss still transfers 8 KiB, because a slot has a header. fio read 4 KiB blocks 98,000 times a second and 8 KiB
ones 96,600 times, which does not justify another format.

## Against 0.1.0

Commit 149d684 and 0.1.0 ran alternately on an idle VM, with 2 GiB of data and no steal time. Each rate lasted 3 s,
through `--rate-change`, from the highest down.

```sh
python3 -m performance.sustained --dir /var/tmp --cache-size 64M --pool-capacity 2304M --threads 8 \
  --warmup 11 --rate 160000 --duration 19 --rate-change 1 200000 --rate-change 4 160000 ...
```

| k ops/s | Percent above 1 ms, 0.1.0 | Now |
|---|---|---|
| 40 | **0.64, 0.74, 0.61** | |
| 60 | 1.13, 1.16, 1.12 | 0.04, 0.08, 0.09 |
| 110 | 2.7, 2.5, 2.4 | 0.21, 0.08, 0.50 |
| 135 | | **0.66**, 0.18, 0.38 |
| 160 | 6.5, 5.5, 5.4, for 1 s | 2.7, **0.64, 0.63** |
| 200 | | 4.3, 6.8, 7.7 |

That is 3.4, 4 and 4 times by these steps. By interpolation 0.1.0 reaches 1% near 54,000 ops/s, which gives 3 times.

One run at 135,000 ops/s had `--kill controller-3 --restart`. It had no error, and 0.71% above 1 ms before the crash and
0.46% from 5 s after it. The worst second's p99.9 was 41 ms.

## Costs

- **Relocations** rose from 0.26 to 0.35 blocks per operation. Smaller groups each take a metadata slot and a skipped slot,
  and the paged index takes space too. The two were not separated.
- **Saturation** fell from 353,000 to 272,000 ops/s in one run each. Log writes are therefore no longer split once the next
  group has 4 MiB. Single runs on a shared machine then had 316,000, against 276,000 before that change and 357,000 without
  any pacing. Those builds also differ in other commits, and the table above predates the change.
