# A slow pool let dirty data exceed the destage age

**Found by** an independent model-run test of the promises. With 0.5 MB/s per pool node, 160 MiB were acknowledged within seconds.
A power failure 100 s later lost about 100 of them, and the health was `ok` until then.

**Cause.** Only the cache's size limited dirty data. [Earlier passes](destage-after-its-age.md) add no bandwidth.

**Fix.** Each shard measures each pool shard's rate, and makes cached writes wait at 0.4 ages of that rate ([the rules](../docs/protocol.md#the-pools-rate)).
Without a measurement the limit is under 2 MiB, and the destage that this triggers is the measurement. `status`, a metric and an alert report overdue data.
The same test now has 20 MiB acknowledged in 17 s, and loses nothing.

## Options

| Option | Result |
|---|---|
| Wait once a pass is overdue | Not built. A burst from idle is acknowledged long before that. |
| One rate per controller shard | Not built. Fast pool nodes would raise a limit that a slow one's blocks then fill. |
| Blocks divided by busy time alone | Not built. A token bucket or a disk's write cache takes the first batches at once, and each controller sees the whole of an idle disk. So the estimate is less than four times the served rate. |
| The limit, with the old 2,048 blocks in flight | The age was still exceeded in the simulator: a pass by age waited behind seconds of early destage. The blocks in flight now follow the rate too. |
| Checking only the first slice of a write that spans slices | Other shards reached four times their limit in the simulator. Parts now wait too. |
| A limit of half an age | With one large slice per shard, two consecutive passes took 29 s and more. |
| That limit of blocks in flight for flushes too | On disks with 100 ms of latency it shrank itself, and `MovingSlice.SlowSpanningWriteCompletes` failed. |

## Cost

A burst of new blocks after an idle period is admitted at up to about nine times the pool's rate, instead of at the cache's. Sustained writes fall to the pool's rate before the cache is full.
A write compares one counter per replica.

`symblock bench --workload vireo` ran alternately with 0.4.0, with 3 controllers of 1 GiB, on 4 cores of an overloaded machine. No write waited for the pool in any run.
The differences are within that machine's noise, and the headline rate was not measured.

| | With the fix | 0.4.0 |
|---|---|---|
| 15,000 ops/s: MiB destaged in 50 s | 473 | 474 |
| Saturation, k ops/s | 52.6, 59.5 | 50.9, 50.0 |
| Its CPU per operation in the controllers, µs | 26.4, 26.6 | 29.0, 28.5 |

## What remains

- Blocks that are dirty when the pool stops or slows by more than half are late, and so are those that the caches take during an outage. They are reported.
- One write always fits. On a pool that needs most of an age for that write, it can be late.
- Below 160 KiB/s per pair of controller shard and pool shard, the initial limit alone is too much.

**Tests.** `SlowPool.*`, on simulated disks that now have a bandwidth, and `test_destage_age.py`.
