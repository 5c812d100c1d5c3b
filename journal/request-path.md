# The controller's request path

## Problem

At the `baseline` tag, `vireo` reached 80% of the transport ceiling with 600 hosts and 73% with deep
queues. Its p99 was 3 times the ceiling's at 150,000 ops/s, and 19 times at 300,000.

## Roofline

A mirrored 4 KiB write from one of 600 hosts costs the controllers at least:

| | Count | Cost |
|---|---|---|
| Host messages, which cannot share a system call or a segment | 1 receive, 1 send | about 7 µs, with the loopback receive inside the send |
| Mirror messages | 2 sends, 2 receives, divided by the batch size | 1 to 14 µs |
| Copies of the block: kernel, cache, output, kernel, kernel, cache | 6 | about 2.5 µs |
| Checksum | 1 | 0.2 µs |
| Dependent cache misses in tables, logs and the index | about 25 | about 2 µs |

The costs are shares of profiles of a shard at 13 µs per operation, of which 60 to 70% is the kernel's
TCP. The ceiling program pays the first three rows. Memory traffic, at most 48 KiB per write, is 17 GB/s at
500,000 ops/s, and the disks are idle but for destage. So the logic can gain at most a fifth, and
anything more must come from fewer messages.

## Method

8 controllers of one shard with 512 MiB caches, 600 hosts on 8 threads, 2 s per cell, on otherwise
idle 32-vCPU AMD EPYC VMs. Repeats of one cell differ by 10% in throughput and by a factor of 2 in
p99, so these tables only show large effects. Changes to the logic were instead switched every 50 ms
within one run of 4 controllers with deep queues, and each phase's time was divided by its requests.

Commit f96bee3 has every rejected alternative behind an environment variable, and
`tools/prototypes.py` to run them. Its successor removes them.

## Kept

| Change | Gain by itself |
|---|---|
| Tick only the homes with something to retry | A tick took 200 µs of every 10 ms, which delayed 2% of the requests at each hop. None above 200 µs remains in a trace. |
| Reno instead of the machine's default, BBR | p50 from 261 to 183 µs at 150,000 ops/s, and from 574 to 426 µs at 200,000. No change in saturation. |
| Commit the mirror's records at the end of the batch, prefetching in stages across slices | 0.3 µs per operation |
| The same for the home's records | 0.25 µs more |
| Prefetch the slice and the index bucket before the checksum | 0.1 µs |
| The C library's copy instead of GCC's inline `rep movsq` | 0.2 µs |
| The last four together | 4.04 to 3.24 µs of logic, 8.24 to 7.45 µs in all |
| Start at most 1 MiB of large requests per batch and per mirror link | Beside a saturating 1 MiB load, small requests' p50 fell from 28 to 11 ms and p99 from 100 to 29 ms. The large ones rose from 1.2 to 1.4 GiB/s. |
| Announce a map to hosts only for a node's change or a slice that had no home | p99 of `vireo` at 150,000 ops/s in its first 9 s fell from 2,196-2,360 to 1,082-1,377 µs. Each planned move had made two shards send to all 600 hosts. |
| Copy only 256 blocks at a time after a batch of more than 128 host requests | See [below](#a-crash-at-300000-opss). |
| Huge pages for the cache, which `baseline` has too | Saturation is 467,000 against 439,000 ops/s, and 716,000 against 682,000 with deep queues, in one pair. |

Overload exposed a fault. Receives that found no buffer started again in their old
order, so the same connections took every buffer each time, and others waited for as long as the
overload lasted: 15 s in one run. Rotating the order was not enough, since a test still starved every
second connection. A connection now keeps its rank until it has received something.

## Rejected

Median and p99 in µs at two offered rates of `uniform`, and saturation, with pinned threads:

| Design | 200,000 ops/s | 300,000 ops/s | Saturation |
|---|---|---|---|
| The ceiling | 244, 1,122 | 895, 5,388 | 546,000 |
| The default, two runs | 369-496, 2,720-2,884 | 836-975, 3,113-7,734 | 445,000-449,000 |
| Read leases: no confirmation | 271, 1,803 | 1,852, 27,788 | 416,000 |
| The mirror acknowledges to the host | 504, 2,261 | 2,524, 43,516 | 420,000 |
| One connection per pair of shards, not two | 332, 1,410 | 1,786, 43,516 | 379,000 |
| Zero-copy send from 16 KiB | | | 407,000 |

An earlier series with `vireo` gave the same order for the first three. The verdict on one connection
per pair was noise: [a better method](shared-connections.md) reversed it.

- **Leases** were the favorite, as they save a round trip for 30% of the requests. But under load a
  confirmation rides on a barrier that is sent anyway, and p99 is set by the writes. The prototype is
  an upper bound, with a lease that never expires. It does not pay for a dependence on clocks.
- **Acknowledging from the mirror** saves a hop but no message, since the home still needs its
  acknowledgement. A host's reply then travels on another connection than its request, so probably
  TCP's own acknowledgements no longer share a segment with it. Reads must also wait for every logged
  write.
- **Zero-copy send** pins pages and adds a completion, and loopback copies anyway. With deep queues
  it gave 602,000 against 705,000 ops/s. Zero-copy receive needs a network card that splits headers,
  and Linux 6.15, so it could not be built here.
- **One host connection per controller**, with a handoff to the right shard over the shards' own
  connections. With 2 controllers of 5 shards it gave 316 and 1,115 µs at 200,000 ops/s against 185
  and 648, and saturated at 423,000 against 445,000. A queue in memory would be cheaper, but would
  keep the extra hop.
- **Non-temporal stores** into the cache gained nothing with SSE2. With AVX-512 they gained 0.15 µs
  over the C library's copy, too little for code that depends on the processor.
- **A small, reused set of receive buffers**, to keep them in the CPU's cache, lost 14%: receives ran
  out of buffers and had to start again.
- **Huge pages for the heap and the receive buffers** changed nothing that these runs could show.
- **Delaying a write by up to 20 ms** while its slice has one copy, and re-mirroring that slice first,
  gave a stall of 129 ms against 161 ms for write-through at once, in one pair at 150,000 ops/s. That
  is within the noise, and "in sync" takes a map change of 25 ms or more, so most writes would wait
  and then go to the pool anyway.

## A crash at 300,000 ops/s

With 4 GiB caches. The longest stall, and the time to copy 1.7 GB:

| Hosts' input | Copied blocks in flight | Stall, ms | Seconds |
|---|---|---|---|
| At most 96 receives per batch, after all peers' | 256, rising to 1,024 | 845, 1,113 | 2 |
| The same | 64 while input is left over | 232, 337, 359 | 6 |
| All that is ready | 256, rising to 1,024 | 639 | 4 |
| All that is ready | 256 | 167 | 4 |

Bounding the hosts' input was meant to let a write wait behind the backlog once instead of three
times, and one pair at 150,000 ops/s agreed (93 against 161 ms). It was on main for an hour. But
copies are peer traffic, so they took the CPU from the hosts. Short batches also share fewer sends, so
the median stayed at 20 to 50 ms after the copy, where it otherwise returns to 3 ms. It is removed.
The limit now depends on the load, because a fixed 256 would slow the copy when there is time to spare.

## Pinning

Pinning each shard and host thread to its own core lowered p99 at 150,000 ops/s from 1,082-1,377 to
820-885 µs, and at 300,000 from 25 to 3-8 ms. It did not change saturation. [Switched within one
run](shared-connections.md#smaller-changes), the gain was far smaller. The product does not pin: a fixed
assignment collides when clusters or containers share a machine.

## Polling

One host at 2,000 ops/s, and 600 hosts at 200,000, as median and p99 in µs:

| | One host | 600 hosts |
|---|---|---|
| Sleeping | 242, 795 | 582, 1,950 |
| Adaptive, for up to 500 µs | 283, 754 | 369-496, 2,720-2,884 |
| Polling for up to 1 s | 154, 639 | 295, 3,441 |

Adaptive polling stays, because an idle cluster must use no CPU. It now lasts up to 1 ms. One
interruption of 100 µs used to suspend it for 5 ms, and polling without that rule had a median of 110
against 191 µs, so the first millisecond of interruptions is now allowed.
