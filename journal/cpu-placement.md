# CPU placement

## Problem

The main job keeps 28 of 32 vCPUs polling. A control, copy, pool or etcd thread that wakes on a shard's CPU delays all of that shard's requests.
Shards waited for a CPU 0.7% of the time, which is much for a limit on the slowest 1%. In a takeover, two polling threads shared one CPU for up to 175 of 300 ms.

## Measurements

`vireo` with 8 controllers of 2 shards and 12 host threads, with 20 requests each. A script changed the affinities every second. Cells are k ops/s and p99 in ms,
each the median of three seconds.

| Steal time | No placement | Shards pinned, all other threads elsewhere | The same, but hosts anywhere | Hosts pinned too |
|---|---|---|---|---|
| 0.1% | 439, 1.8 | 462, 1.5 | 464, 1.4 | 465, 1.5 |
| 0.5% | 456, 1.8 | 477, 1.4 | 479, 1.4 | 484, 1.4 |
| 0.9% | 472, 1.8 | 475, 1.7 | 483, 1.6 | 483, 1.6 |
| 1.8% | 394, 159 | 405, 2.3 | 408, 2.2 | 419, 1.9 |
| 6.0% | 309, 191 | 375, 3.4 | 400, 2.6 | 413, 2.1 |

The first column always followed an open loop that may have left a backlog, so its two long tails are not evidence. Placing the cluster's own threads gives most
of the gain, so the library sets no affinity. With one shard per controller and 14 idle vCPUs, pinning changed nothing.

The first version took the highest CPUs. The disk's interrupts go to the highest one, and caused most of that shard's batches above 0.7 ms, so it is now left out.
The interrupt counts were not used instead, because processes that start at different times would disagree.

A host thread can still stay on a pinned shard's CPU, and the shard then cannot leave. With `vireo-databases` on 8 vCPUs, that was the case in 12 to 90% of the samples, and
keeping hosts off those CPUs lowered the requests above 1 ms from 22-39% to 9-26%. So an agent and the load generator avoid the CPUs that are claimed when they start.

## Options

| Option | Verdict |
|---|---|
| A list of CPUs per node in the cluster file | `init` does not know the machines' CPUs, so it could not be the default. |
| Busy threads claim CPUs in shared memory, and the others follow | It needs a file that all users can write, and etcd cannot take part. |
| Every process derives the shards' CPUs from the cluster file and its affinity mask | Chosen. `CPUAffinity` selects the CPUs, and `pin_shards = false` turns it off. |

Two clusters on one machine derive the same CPUs. So a shard claims its CPU with an abstract socket name, and is not pinned if all are taken.
Containers with separate network namespaces and the same CPUs do not see each other's claims. Four such controllers on 8 vCPUs all took one CPU, and served
45,000 ops/s against 141,000 unpinned. So outside the initial network namespace, shards are pinned only if all controllers have one address.
