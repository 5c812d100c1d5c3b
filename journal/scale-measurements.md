# Measuring scale, and the bottlenecks that remain

[Scaling](../docs/scaling.md) has the figures.

## One benchmark on many machines

| Option | Verdict |
|---|---|
| All processes share all blocks, and their histories are merged | Rejected. Clocks agree only within tens of milliseconds, several times a request's latency, so the checker would miss stale reads or invent them. |
| Independent processes | Rejected. Each has its own log, so 128 of them have no hot spot. |
| Own volumes, and disjoint ranges of one log | Chosen. Every history is exact, and the log is one extent. |

600 hosts ran on 128 machines. One machine per host did not fit in the time, and needs `log_size = "4M"`.

## Bottlenecks

| Finding | Evidence | State |
|---|---|---|
| Hosts resend their backlog without end | [Congestion collapse](congestion-collapse.md) | Fixed |
| A flooded home is not relieved | [The hot spot](hot-spot-at-scale.md) | Open |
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
