# Every run for the figures of 0.4.0

[Performance](../docs/performance.md) has the results and the commands. 0.3.0 is 4537b2a5, which has the code of 31313600, with the load generator's changes 277005ee and 3198a222 and
the pinning of its threads. A trial's cells are its rate in k ops/s, the percentages above 1 ms before and after the crash, and its longest stall in ms. Bold trials passed. None had an I/O error.

Each VM had 32 AMD EPYC vCPUs. Two more were given up before any trial, with 32 and 35% steal time.

## The headline rate

Steal time was at most 0.1% unless noted.

| VM; build | Trials |
|---|---|
| 1; bf1b3a91 | 480: 2.7, 2.9, 430 (0.8% steal). 600: 5.3, 5.4, 885. 600: 1.2, 46, 811. 640: 1.0, 26, 1,009. **560**: 0.06, 0.52, 954 |
| 1; 36b118c8 | **480**: 0.14, 0.20, 299. 600: 6.4, 54, 2,431. 600: 1.4, 2.2, 746 |
| 1; 0.3.0 | 300: 2.9, 0.43, 282 (0.9% steal). **320**: 0.29, 0.11, 190. **340**: 0.15, 0.11, 133 |
| 2; 0.3.0 | 370: 1.2, 1.8, 354 |
| 4; 51b1c161 | 560: 6.4, 6.2, 1,059 (0.9% steal). 520: 1.3, 0.65, 420. **480**: 0.21, 0.29, 317 |
| 4; 0.3.0 | 340: 1.5, 1.02, 236. **315**: 0.07, 0.41, 99 |
| 4; 51b1c161 | **340**: 0.04, 0.03, 125. **560**: 0.15, 0.67, 386. 600: 1.1, 54, 874 |
| 4; 0.3.0 | **340**: 0.20, 0.33, 320. **365**: 0.33, 0.45, 333. 390: 0.40, 1.6, 167 |
| 4; 51b1c161 | **340**: 0.00, 0.03, 98. **560**: 0.30, 0.23, 199. **600**: 0.31, 0.92, 469. 640: 0.13, 2.2, 538 |
| 4; 0.3.0 | 340: 0.63, 1.9, 316. **315**: 0.38, 0.14, 166 |

bf1b3a91 has not regressed since 36b118c8, which [had passed 602,000 once](headline-rate.md): at 600,000, their controllers took 22.4 to 22.6 and 22.3 to 22.9 µs per operation.
From 600,000 on, most trials fail mainly after the crash, when seven controllers serve the load and its backlog.

Other configurations were no better:

| Build | Options | Trials |
|---|---|---|
| 0.3.0 | `--threads 8` | **320**: 0.07, 0.19, 445. 370: 29, 76, 577 |
| bf1b3a91 | `--threads 13` | 640: 3.0, 9.9, 615 |
| fcc12b46 | `--threads 11` | 600: 1.3, 9.0, 538 |
| fcc12b46 | `--threads 8 --shards 3` | 600: 100, 100, 4,421 |

## Histories, three pool replicas and one shard

These are of 745194fc, with the headline's command, in the order in which they ran.

| VM | Options | Trial | Steal time, % | Controllers; pool nodes, µs per operation |
|---|---|---|---|---|
| A | `--history` | **480**: 0.10, 0.48, 275 | 0.1 | 26.6; 1.1 |
| A | `--pool-replicas 3` | 480: 0.81, 1.95, 383 | 0.6 | 26.9; 1.4 |
| A | `--pool-replicas 2` | **480**: 0.06, 0.18, 199 | 0.1 | 26.3; 1.1 |
| A | `--pool-replicas 3` | 560: 3.9, 8.6, 978 | 0.1 | 23.9; 1.2 |
| A | `--pool-replicas 2` | **560**: 0.06, 0.66, 447 | 0.0 | 23.2; 1.0 |
| A | `--shards 1` | 346: 2.7, 19, 203 | 0.0 | 20.3; 1.5 |
| A | `--shards 1` | 294: 0.11, 1.03, 182 | 0.0 | 23.2; 1.7 |
| A | `--shards 1` | **271**: 0.09, 0.45, 88 | 0.0 | 24.6; 1.9 |
| B | `--history` | 560: 100, 100, 8,172 | 9.8 | 26.2; 0.8 |
| B | `--pool-replicas 3` | 480: 0.21, 2.15, 963 | 0.1 | 26.3; 1.4 |
| B | `--pool-replicas 3` | **420**: 0.05, 0.94, 373 | 0.3 | 28.9; 1.7 |

The histories were written to tmpfs. They had 22,596,142 and 22,746,313 operations, with those of the warm-up, and no violation. Checking them took 14 and 16 s.

Two replicas did not run on VM B. All replicas share one virtual disk and the controllers' CPUs. Why three pass a lower rate was not traced.

## The first working version

eb77ede ran on VM A with its own `symblock bench --workload vireo --hosts 600 --threads 8 --warmup 5 --duration 5`, on one cluster of 8 controllers with one shard and 1 GiB each.
There was no crash, pinning, steal time or I/O error. The headline's driver was not tried with it.

| k ops/s | p50, µs | p99, µs | Longest stall, ms |
|---|---|---|---|
| **50** | 175 | 746 | 3.5 |
| **80** | 173 | 787 | 2.6 |
| **128** | 166 | 943 | 5.6 |
| 205 | 353 | 4,096 | 9.9 |

## Overload, and a snapshot under load

Both are of 745194fc on VM A, with 0.1% steal time. These closed loops, of 8 s each, gave the peak:

| Requests per thread | k ops/s | p50, ms | p99, ms | Longest stall, ms |
|---|---|---|---|---|
| 128 | 720 | 0.63 | 32 | 128 |
| 512 | 738 | 2.2 | 79 | 606 |
| 4,096 | 634 | 28 | 914 | 3,177 |

The overload's run had 4,071 retries and no wrong answer. The five seconds after its backlog had a p99 of 312, 414, 300, 320 and 291 µs.

The longest stalls in the ten seconds around the snapshot were 2.3, 0.9, 5.0, 1.3, 2.8, 41.8, 1.7, 2.1, 2.0 and 1.4 ms. The command started after the fifth.

## Latency against the rate

The plot has the runs of VM 4, and the UDP prototype's of VM 3, with 16 shards, 12 host threads and 2 s per rate. It saturated at 1,270,000 ops/s. These are of VM 2:

| | k ops/s: p99 in ms |
|---|---|
| fcc12b46, 1.1% steal | 100: 0.28. 200: 0.32. 300: 0.70. 400: 1.2. 500: 1.7. 550: 1.7. 600: 1.7. 650: 113. 700: 1,585. 750: 3,070 |
| 0.3.0, 0.3% steal | 100: 0.46. 200: 0.74. 300: 1.8. 350: 1.7. 400: 5.2. 450: 2.5. 500: 5.0. 550: 331 |
| `transport_ceiling`, over TCP | 100: 0.18. 400: 0.82. 700: 26. 900: 1,494. 1,100: 2,771. 1,300: 4,074 |

## Databases

| Load | VM 2, with fcc12b46 | VM 3, with ef9144c5 |
|---|---|---|
| `vireo-databases`, 0.4.0 | 200: 7.1, 12, 19,707. 80: 1.3, 0.52, 947 | 50: 0.94, 1.4, 575. 120: 1.3, 5.1, 9,025 |
| 0.3.0 | 80: 3.5, 1.4, 987 | 25: 8.7, 6.6, 77 |
| Without commit logs, 0.4.0 | **200**: 0.23, 0.36, 414 | 300: 7.1, 17, 16,733 |
| 0.3.0 | 80: 1.6, 0.96, 126 | 40: 2.8, 1.5, 79 |
| `vireo-bursty`, 0.4.0 | | **450**: 0.60, 0.24, 363 |

### Flushes that wait for 10 s

The first guess was 3ef583b5, which limits destage beside commits. It was wrong: these runs of 16 to 20 s have no crash and no warm-up, and earlier builds do the same.

| Build; pool | k ops/s | Commits/s in seconds 2, 4, 6 and 8 | Disk writes before second 5; after it, MB/s | Longest stall, s |
|---|---|---|---|---|
| 0.3.0; disk | 200 | 5,520, 6,464, 30, 6 | 850-1,110; 470-570 | 11 |
| 36b118c8; disk, 2.1% steal | 200 | 1,470, 2,474, 30, 1 | 860-960; 400-570 | 16 |
| ef9144c5; disk, 4.3% steal | 200 | 1,607, 2,414, 30, 4 | 930-990; 390-450 until second 15 | 12 |
| f9cd62cc; disk | 200 | 5,845, 6,345, 30, 9 | 920-1,090; 480-500 | 12 |
| f9cd62cc; tmpfs | 200 | 9,631, 11,125, 15,246, 11,754 | | 0.12 |
| f9cd62cc; tmpfs | 300 | 5,881, 7,888, 9,268, 7,067 | | 0.28 |

In the fourth run, the disk went from 8,700 writes/s of 0.6 ms each to 850 of 45 ms, and was 93% busy. No node logged a stall. `dd oflag=direct,dsync bs=4M` into a sparse file on the same disk
wrote 1,410 to 2,160 MB/s, with one interval of 2 s at 578. So the disk is the limit, but at a third of its sequential rate. The drop came at the same second in all four runs, and was not traced.

`dd` had written zeros. On another VM of that kind, three threads then wrote 4 MiB at a time with `O_DIRECT` and `O_DSYNC`, once with each kind of data. Zeros kept 1.2 to 1.7 GB/s for all 19 GB.
Random bytes had 1.6 GB/s for 9 s, and then 356 to 532 MB/s for 5 s. So the device alone has such a drop, at the same rate, and the pool's write pattern is probably not its cause.

A calculation, not a trace, explains the 10 s. 400 MB/s over two replicas are 50,000 blocks/s, against a demand of up to 140,000. Shared equally by 3,000 flushing volumes, that is about 20 blocks/s each,
and a busy volume has all of its 170 blocks dirty.

## The other series

The page lists all of their runs. Closed loops, commits and `vireo-sustained` are of ef9144c5 on VM 3. At 80,000 ops/s, `vireo-sustained` had 0.06 to 0.11% above 1 ms, and 0.3.0 had 0.08 to 0.52%.
The first run of repeated crashes is of fcc12b46, and the others of f9cd62cc. Its stall of 11.5 s at saturation was not traced.

Beside each of those three ran two former outages. With 12,000 volumes that flush through a crash, the longest request took 0.04, 0.05 and 0.03 s, and no running controller was evicted.
With 48 hosts that overload the cluster with 1 MiB writes, the controllers' heaps ended at 161 MiB at most.

The runs on eight vCPUs are of ef9144c5, beside compilers and tests on the VM's other 24.

## Vitastor

Vitastor had [the tuned configuration](vitastor.md), with 4 pinned OSDs and 64 placement groups. Each depth ran for 4 s. In symblock's first three runs, the hosts had 4 CPUs of their own,
and its lowest depth was 4. In the others, all processes shared the 8. Vitastor's first run failed to start, and was repeated after its third.

| | 0.4.0 | Vitastor |
|---|---|---|
| Depth 256, k ops/s | 218, 304, 422, 428, 461, 403 | 122, 126, 127, 57, 95, 91 |
| Server CPU per operation, µs | 14.2, 11.4, 8.3, 9.3, 8.9, 9.9 | 31.0, 29.4, 30.8, 37.7, 31.2, 25.9 |
| Best rate with p99 within 1 ms, k ops/s | None, none, none, 46, 73, 74 | 13, 37, 14, none, none, none |
| Stall after SIGKILL, ms | 60, 95, 76, 57, 99, 49 | 13,907, 14,449, 13,556, 12,928, 13,563, 13,258 |

pgbench has no figure for Vitastor: in four attempts, the device on its NBD proxy, which was changed to use a Unix socket, hung before PostgreSQL started. That change may be the cause.
A fourth run of 0.4.0, without one of 0.3.0 beside it, had 297 and 959 transactions/s.
