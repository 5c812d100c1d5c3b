# The user-space work of a small request

**Problem.** About a third of a shard's time per operation is user space, and no function of the product has 3% of it. Near the highest rate, batches
share the sends between shards, so this work and the host's two datagrams are most of what one more request costs.

**Method.** The development machine was busy, and two runs of one build differed by 50%. So two clusters, one per build, ran at the same time on the same 8 vCPUs, at 15,000 ops/s each.
`perf record -e cpu-clock` attributed the samples to each by process. Their kernel times agreed within 0.1 to 3%. Such a slow shard has colder caches than a real one, and
took 30 µs of user space per operation, so only the proportions carry over.

| Change | Functions that it affects, ns per operation | Kept |
|---|---|---|
| Packets' checksums omit block data: one pass per machine instead of up to three | Shard 3,075 to 2,238; host 941 to 570 | Yes |
| Short loops of CRC instructions for headers and blocks | Shard 2,235 to 1,801; host 640 to 452 | Yes |
| A hash table for the sampled loads, instead of a tree | Shard 901 to 188 | Yes |
| A window's first completion record inline, and prefetches of its cells, the conflict bucket and the memory account | Shard: 970 less in the lookups, 850 more in the prefetches | Yes |
| One acknowledgement per link and batch | Not separable | Yes |
| A connection's first flow inline | Host 668 to 462 | Yes |
| No table entry for a handle without a version | Host 388 to 0, but 130 more in its caller | Yes |
| Ticks of an idle router visit no link | Host 267 to 0 | Yes |
| Shard times inline, and prefetched with the attempt | Host 512 to 58, without the prefetches' own time | Yes |
| The retransmission alarm stays set | Host 908 to 1,076: below 250 requests/s per host, it then fires for each | No |
| Unsent replies are measured after the next batch, instead of at the tick | Shard 422 to 538: the connection is not in the CPU's cache either way | No |

All kept changes together, on a 32-vCPU VM with 8 controllers of 2 shards. The first of three alternating runs had over 3% steal time.

| | Without | With | With link-time optimization too |
|---|---|---|---|
| Controller CPU per operation, µs | 34.0, 28.3, 25.9 | 31.2, 26.9, 24.1 | 30.4, 24.5, 25.9 |
| Host CPU per operation, with polling | 27.8, 23.4, 21.9 | 24.2, 22.3, 20.5 | 25.1, 20.8, 22.5 |
| Closed loop, 288 requests in flight, k ops/s | 350, 535, 615 | 455, 578, 731 | 447, 664, 530 |

Link-time optimization showed no consistent gain, and stays off.

**Checksums.** The omitted bytes are those that a frame's checksum on TCP omits too, and the receiver verifies each block's own CRC32C. So the same damage is detected.
Only the reaction differs: a damaged block is refused, as on TCP, instead of counting as a lost packet. A segment has up to two pieces of blocks, and its header names both.

An independent test showed that the reaction matters. TCP had repeated a lost packet, but a refused request was sent as a datagram again. On a path that cleared one byte of every large
datagram, and so passed the probes' zeros, no 4 KiB write completed in 15 s, and in the simulator a mirror closed its connection 210 times in 400 writes. Both now
[pause their datagrams](../docs/wire-format.md#segments). On that path, 8,387 writes and reads then took 5 s, the slowest pair 29 ms, against 8,556 without damage.

About half of the samples in ISA-L's function were in its entry and its tail, not in its main loop. It is unrolled to 9 KiB, and a shard calls it several times per message for 20 to 128 bytes.
Other sizes still use it, and so do blocks on processors with AVX-512.

**Wrong guesses.**

- Prefetching mostly moved the time into the prefetch instructions, as it had [for hosts](host-cost.md). Larger batches should overlap more misses, which was not measured apart.
- Long steps were the suspect for the slowest 1%. A trace of 3 shards at 50,000 ops/s, together with the pool's shards, found 165 batches above 0.3 ms in 12 s that did not follow another long one, and 13 above 0.7 ms.
  The longer ones were mostly the disk's interrupts and wakeups. The shorter ones were mostly ticks and destage.
