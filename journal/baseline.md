# The baseline

The tag `baseline` is commit eb77ede10eec0459a664ea2450f553454ecb2fd0. It serves the main job end to
end, with takeover, but without a load balancer, access control or any tuning from a profile. Later
versions are measured against it, so these commands must keep working:

```sh
make build
PYTHONPATH=tools python3 -m performance.saturation --workload uniform --duration 15
PYTHONPATH=tools python3 -m performance.saturation --workload vireo
```

Each run measures the transport ceiling and then the cluster: 8 controllers with one shard and 1 GiB,
3 pool nodes, and 600 hosts on 8 threads, over loopback on a 32-vCPU AMD EPYC VM. The data fits in the
cache. No run had an I/O error or a wrong answer, and steal time was below 1%.

| Workload | k ops/s | The ceiling's | Share | Controllers, µs/op |
|---|---|---|---|---|
| `uniform`, 15 s, at high priority beside other work | 513, 553, 529 | 590, 576, 578 | 87, 96, 92% | 14.1 to 15.1 |
| `vireo`, 60 s, on an idle VM with an older processor | 402, 421, 457 | 526, 597, 670 | 76, 70, 68% | 16.8 to 19.1 |

The goal for `uniform` was 50%. The guess was that the logic would double the cost of an operation.
It adds about a tenth, because the kernel's TCP dominates with 4,800 connections.

Other figures from just before the tag:

| | |
|---|---|
| Creating 3,000 volumes of 350 GiB | 0.05 s, and no pool space |
| `vireo-sustained` with 32 MiB caches and pool nodes of 1,280 MiB, for 75 s | 195,000 ops/s. Each pool node wrote 8 times its size, the controllers' private memory went from 675 to 679 MiB, and all data read back after `down` and `up`. |

## Against the tag

At c98b449, `performance.saturation` alternated with the tag `baseline` on one VM, with up to 23% steal time.

| | k ops/s | The ceiling's | Controllers, µs/op |
|---|---|---|---|
| `baseline` | 275, 360, 445 | 414, 341, 615 | 20.8, 20.4, 17.2 |
| c98b449 | 374, 543, 526 | 402, 520, 523 | 16.4, 14.4, 14.8 |

The released code measured 1.01 million ops/s with deep queues, against 640,000 to 780,000 at that commit.
That is the machine and not a gain: Vitastor rose from 200,000 to 260,000 in the same runs.
