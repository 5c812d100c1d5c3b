# Measuring scale, and the bottlenecks that remain

This entry covers 0.1.0 and 0.2.0. [A later one](scale-of-0.4.0.md) covers 0.4.0.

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

## 0.2.0 with default settings

0.1.0 served 1.44 to 1.77 million ops/s with `failure_timeout = "2s"`. Now the worst machine had about 60% steal time in every run, and the median one 5 to 20%.

| From 30 s, 128 controllers | ops/s | Ceiling | Busiest over the mean, operations |
|---|---|---|---|
| 9d12469 | 1.59 million | 0.79 million | 1.33 to 1.58, over 2 s |
| 7592841, with held mirror records and large batches on TCP | 1.77 million | 1.29 million | 1.33 to 1.44, over 5 s |

The median latency is 21 ms, the p99 1 s, and shards are a third busy: the closed loop's requests wait at a few machines. A controller is
drained about every 4 s, and the next slowest then sets the rate. The balancer never stops moving slices, so **P5 is missed at saturation**.
The drained controllers explain 0.08 of the ratio. No fix was built.

Packets per operation, at 8 controllers on one set of machines, in seconds 10 to 14 of one run each. These switches were not committed.

| Design | Packets in, out | k ops/s | Worst steal time |
|---|---|---|---|
| 60cec6c, two runs | 2.2, 2.0; 2.0, 1.8 | 141; 160 | 38%; 43% |
| Mirror links on TCP | 1.4, 1.3 | 185 | 40% |
| And a shard sleeps 600 µs per batch | 1.4, 1.2 | 134 | 60% |
| Segments held for a sixth of the round trip | 2.0, 1.8 | 118 | 58% |
| And batches above 10 KiB on TCP | 2.1, 1.7 | 88 | 63% |
| And no queries within 100 ms | 1.3, 1.2 | 153 | 63% |
| Instead of that, hosts on TCP | 1.4, 1.3 | 171 | 28% |

TCP saves a third of the packets at this MTU of 60,000, but the rate follows the steal time more than the design. That set's ceiling was 186,000.
Another set of 8 served 69,000 with 7592841, at a ceiling of 114,000. So 128 controllers have 78 to 161% of linear, depending on the set.

Two mistakes in the method: killing a load generator truncates its history, and the checker then reports the missing writes as invented data. And with
pool nodes of 7 GiB, a takeover of 24 GB on 56 controllers destaged at full speed and stalled requests for 40 s, as the pool's limit on dirty blocks predicts.
With 26 GiB there was little destage.
