# Fault measurements of 0.1.0

The runs behind [the takeover stall](takeover-stall.md) and [slice copies](slice-copies.md).

## Stalls

A stall is the longest wait of any request, from its intended send time until redundancy has
returned. The targets at 70% of saturation are 100 ms for a crash, 1 s for a pause or a cutoff, and
2 s if the etcd leader fails too. **A crash misses its target.**

```sh
sudo PYTHONPATH=tools python3 -m performance.failover --dir NEW_DIR --saturation-seconds 15
```

The figures are from one run of 20 faults on an idle 32-vCPU AMD EPYC VM with 0.3% steal time. 8
controllers with one shard and 4 GiB each served `vireo` with 600 hosts at 409,000 ops/s, 70% of the
run's saturation. The pool and etcd shared one disk. The caches start full, and a crash erases the
victim's. The victims had 1.0 to 1.7 GiB dirty. No request failed or got a wrong answer, and only
victims were evicted.

| Fault | Count | Stall, median | Stall, worst | Within the target |
|---|---|---|---|---|
| None: the seconds before each fault | 20 | 100 ms | 173 ms | |
| Crash | 8 | 189 ms | 1,962 ms | 0 of 8 |
| Pause | 4 | 770 ms | 790 ms | 4 of 4 |
| Cutoff | 4 | 802 ms | 830 ms | 4 of 4 |
| Crash with the etcd leader | 4 | 1,085 ms | 1,139 ms | 4 of 4 |

At this load the queues alone exceeded 100 ms before 9 of the 20 faults, and seven controllers need
longer ones. Five crashes stalled requests for 135 to 199 ms. A rejoin stalled them for up to 991 ms.

**A slow disk prolongs any stall**, because writes wait for the pool and for etcd until their slice
has a mirror again. During the other three crashes, with stalls of 690 to 1,962 ms, the VM's mean disk
write latency was 7 to 28 ms instead of 0.3 ms. In another run the same happened to two pauses and a
cutoff, which then missed their target with 1.5 to 1.7 s.

That run predates the [order of competing requests](request-order.md). A repeat
with the released code, at 437,000 ops/s, had no error or wrong answer either:

| Faults of the repeat | Stall |
|---|---|
| The first 7, without steal time | Three crashes 164 to 178 ms; two pauses 806 and 1,345 ms; a cutoff 721 ms; a crash with the etcd leader 832 ms |
| The other 13, with 19 to 33% steal time | The VM no longer carried the offered rate, so the backlog grew to 49 s. Each fault added 0.5 to 3.4 s. |
| Six more pauses, at 428,000 ops/s with 4% steal time | 710 to 862 ms. The cause of the 1,345 ms above is unknown. |

These are single runs, which also predate it:

| Options | Result |
|---|---|
| `--rate 200000 --faults 1 --kinds etcd_outage` | I/O continues while all members are down for 5 s. The longest wait is 26 ms. |
| `--saturation-seconds 600 --faults 0` | No node is evicted in ten minutes at 426,000 ops/s. |

## Re-mirroring and warm restart

A shard first copies the slices with the most requests per dirty block. It sends and receives fewer
blocks the longer its hosts' input waits, down to a minimum. Meanwhile it hands large sends to kernel
threads, and postpones destage by at most a tenth of `destage_age` unless a cache is short of space.

**Re-mirroring misses its target of 2 GB/s at 70% of saturation**, where the survivors have little
time to spare. In the run above, hosts kept at least 89% of their throughput. Times and rates count
from the fault until `status` reports health `ok`, so they include its detection.

| Fault | Redundancy returns after, median | Worst | GB/s, median | Worst |
|---|---|---|---|---|
| Crash | 2.3 s | 4.6 s | 0.57 | 0.28 |
| Pause | 2.8 s | 3.1 s | 0.40 | 0.33 |
| Cutoff | 3.6 s | 4.0 s | 0.32 | 0.26 |
| Crash with the etcd leader | 4.1 s | 4.5 s | 0.29 | 0.25 |

Both re-mirroring and a warm restart take time in proportion to the data. The next figures are one
run each on the same kind of VM, with 3 controllers of 3 shards and 32 GiB under `vireo` at 200,000
ops/s. One controller is destroyed. Afterwards all are killed, and restart from their caches.

```sh
PYTHONPATH=tools python3 -m performance.recovery --controllers 3 --shards 3 --cache-size 32G \
    --duration 15 --data-sizes 18000M 1800M
```

| Data size | Steal time | Re-mirroring | Longest stall | Dirty data at the restart | Warm restart, until health is `ok` |
|---|---|---|---|---|---|
| `1800M` | 2.5% | 1.15 GB in 1.25 s | 168 ms | 1.86 GB | 3.1 s |
| `18000M` | 27% | 11.1 GB in 13.8 s | 358 ms | 17.6 GB | 38.7 s |

The load ended about 2 s before the larger copy did. The slowest second had 94% of the offered rate,
and all data verified after the restart.

## Losing a machine

The cluster takes over from a failed machine by itself, and the machine rejoins when it starts. This
was measured on four virtual machines of 2 cores with a 2 ms round trip, `--cache-size 1G --shards 1
--pool-shards 1`, and a fifth running `symblock bench --workload vireo --rate 5000 --duration 130
--set data_size=256M --history FILE --read-back`. Each machine that failed had a controller, a pool
node and an etcd member, and lost its cache and its unsynced writes.

| Power loss, one run each | Longest stall | Errors and history violations |
|---|---|---|
| Silent: the machine answers nothing | 1.3 s | 0 |
| The machine's kernel is back at once | 1.0 s | 0 |
| The same, and it rejoins with empty disks | 1.7 s | 0 |
