# Measuring scale, and the bottlenecks that remain

[Scaling](../docs/scaling.md) has the figures.

## One benchmark on many machines

| Option | Verdict |
|---|---|
| All processes share all blocks, and their histories are merged | Rejected. Clocks agree only within tens of milliseconds, several times a request's latency, so the checker would miss stale reads or invent them. |
| Independent processes | Rejected. Each has its own log, so 128 of them have no hot spot. |
| Own volumes, and disjoint ranges of one log | Chosen. Every history is exact, and the log is one extent. |

600 hosts ran on 125 or 128 machines. One machine per host needs `log_size = "4M"`, and ran with 8
controllers and 38 hosts. For 128 controllers, all 731 machines were started, but that took 7 minutes,
and the machine time that was left did not cover one load. Three runs of the hot spot had used more
than planned. So nothing was measured at that size, and the faults were not repeated at 128 controllers.

Larger machines do not help: the ceiling of 8 machines was 143,000 ops/s with 4 vCPUs and 147,000 with
8, from the same 16 host machines. The tunnels are two threads. Batching does: 8 controllers serve
222,000 ops/s to 38 hosts, and 125,000 to 600. The ceiling program sends whatever it has at once, so
symblock now exceeds it, and it no longer measures the network's limit.

## Bottlenecks

| Finding | Evidence | State |
|---|---|---|
| Hosts resend their backlog without end | [Congestion collapse](congestion-collapse.md) | Fixed |
| A flooded home is not relieved | [The hot spot](hot-spot-at-scale.md) | Fixed |
| The slowest machine sets the rate of a closed loop | At 1.44 million ops/s the p50 is 60 ms and the p99 5 s, and busy times differ by 1.33 | Open. Weights by speed would raise throughput, and break the promise in operations. |
| A domain's 60 nodes are evicted a few per map version | [Eviction at scale](eviction-at-scale.md) | Fixed |
| Re-mirroring has a long tail | 50 GB in 22 s, the last 12 GB in 26 s | Open. Probably a few homes keep most of their partners' slices; not verified. |
| Copies, destage passes and splits walk a slice's whole list at once | 12 to 23 ms at 512 GB and 4,096 slices | Open. More slices divide it. A destage pass needs the snapshot: with a cursor, a block that is rewritten constantly would never be reached. |
| A returning controller drops its whole cache in one iteration | [Dropping copies](dropping-copies.md) | Fixed |
| Applying a map version copies a pointer per base slice | A quarter of the simulator's time at 128 controllers | Harmless so far: 10 to 40 versions per second |

Suspects that were fine at 128 controllers: heartbeats, admission of 256 nodes at once, etcd's request
size, connections between shards, and metrics from all nodes once per second.

## A mistake

The first 60 GB run scheduled the second domain's failure 45 s after the first. About 2 GB still had
one copy, so it destroyed both copies of 55 slices. The cluster reported them as offline, made their
requests wait, and gave no wrong answer. The run was repeated with the second failure after `status`
was `ok`, which is what the promise covers.
