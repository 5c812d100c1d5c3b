# One connection per pair of shards

## Problem

`vireo` held p99 within 1 ms up to 140,000 ops/s, 58% of the ceiling's rate. A trace of every event
loop iteration above 400 µs showed two causes. One was [destage](destage.md#small-batches-in-the-background).
The other was ordinary batches of 20 sends and 20 receives that spent 85% of their time in the kernel.

At 170,000 ops/s the machine carried 3.6 TCP segments with data per request. Two are the host's. The
other 1.6 were between shards, where the maximum is 2: almost nothing was batched. A shard had 14
connections to its 7 partners, one for its records and one for its acknowledgements, and a batch had
to send on most of them before the next could start. So the number of those connections sets the
length of a batch, and a write waits for about four batches.

## Method

An [earlier prototype](request-path.md#rejected) had looked worse at saturation, in single runs. Runs
on these VMs differ by more than the effect. So a copy of the ceiling program switched between all
designs every 200 ms within one run, and sorted the latencies by design. It had 8 shards, 600 hosts
and Reno.

| 220,000 ops/s | p50, µs | Above 1 ms | Saturation, ops/s |
|---|---|---|---|
| Two connections per pair, 7 partners | 437 | 13.8% | 425,000 |
| Acknowledgements on the sender's own connection | 371 | 8.6% | |
| **One connection per pair** | **283** | **4.2%** | **495,000** |
| One connection, at most one send per 60 µs | 274 | 3.5% | |
| Two connections, 3 partners | 235 | 2.6% | |
| One connection, 3 partners | 176 | 1.6% | 524,000 |
| One connection, 1 partner | 126 | 0.3% | |
| Two connections, at most one send per 100 µs | 391 | 13.4% | |
| Two connections, sends to shards first; to hosts first | 398; 476 | 14.1%; 18.7% | |

## Fewer partners

In the product, two clusters took the load in alternate seconds, at 190,000 ops/s. Four partners
instead of 7 lowered p50 from 320 to 285 µs, and the share above 1 ms from 5.3% to 3.6%: worth perhaps
8% of the rate. But a failure then adds a quarter to four survivors instead of a seventh to all, and
only they can re-mirror. At 70% of saturation that is 88% instead of 80%, before write-through. The
count stayed at 7 until the [ring of partners](partner-ring.md).

## Which connection survives

The protocol needs a receiver never to see an older stream after a newer one. Each end keeps one
channel per shard, and accepting a connection closes the previous one, whoever opened it. That is
enough, because frames are held until the handshake ends. For the two ends to deliver two connections
in opposite orders, each would have to accept the other's before the other accepted its own.

Both ends usually connect at once, since they act on the same map version. The lower shard ID leaves
the other's hello unanswered. The loser's close is an ordinary broken connection and costs one tick.
Moving its held frames to the winner would save that tick, and was not worth the code.

The price: a closed connection now restarts the streams of both directions, and acknowledgements
queue behind the other direction's copies.

## Smaller changes

The same program at 230,000 ops/s, with one connection per pair:

| | p50, µs | Above 1 ms | Kept |
|---|---|---|---|
| None | 268 | 2.8% | |
| 64 receive buffers in use instead of 1,024 | 241 | 2.4% | Yes. The count doubles when a receive finds none. |
| Receive buffers in huge pages | 235 | 2.8% | Yes |
| Registered descriptors | 255 | 5.1%, with a stall of the machine | No. The table is bounded by the limit on open files, so it needs a second path. |
| Pinned threads | 261 | 2.7% | No. In the product, switched each second, it was 0 to 7% of p50. |
| All four | 219 | 1.7% | |

The heap in huge pages lowered the product's p50 from 340 to 320 µs and the share above 1 ms from 7.8%
to 5.3%, with two clusters at 190,000 ops/s. It is now the default.

Host threads slept 4,700 times per second under steady load, because any `sched_yield` above 50 µs
counted as another thread's claim on the core, steal time and interrupts included. It now counts only
if the thread was preempted. Never suspending, the upper bound of that gain, lowered p50 by 4 to 10%.

## What limits it now

A profile at 200,000 ops/s has a shard 63% in the kernel, 16% in symblock and 21% polling. No kernel
function has more than 7%: it is cache misses on 4,800 sockets that each carry a request every 24 ms.
The slow batches come in runs on one vCPU at a time, at twice the usual cost per message, which points
to the physical core's other tenant. A thread that only reads the clock loses 0.1% of its time in gaps
above 1 ms, and a request needs three cores, so a third of the allowed 1% is gone before any load.

## Map versions

Twelve swaps per second at 100,000 ops/s put 1.3 to 2.8% of that second's requests above 1 ms, against
0 to 1% without. Adopting a version costs a shard under 0.3 ms in a profile, so most of it is probably
the wait of a peer's frames for the version. Two changes showed no gain in that figure. Freeing the old
map on the thread that builds the next was dropped. Encoding the stored map on the writer's thread was
kept, because it had blocked every control loop for 6 ms of each 250.

## Deep queues

They reach 3.1 to 4.0 times Vitastor, and about 75% of the ceiling. A trace shows one shard at a time
with batches of 2 to 3 ms, while the others poll for 17% of their time: a closed loop piles up behind
the slowest vCPU, which changes within a second, faster than any balancing. That shard spends 4.6 µs
per request in the kernel and 4.7 µs in symblock, where the largest item is the copy into a cold cache
slot. Pinning gained 5% (849,000 to 891,000, switched each second), within the spread of the seconds.
Non-temporal stores, zero-copy sends and prefetching are in [the request path](request-path.md).

The rate at 1 ms was 140,000 against the ceiling's 242,000 before these changes, and 123,000 against
162,000 after them, on the slower day. Side by side at 170,000 ops/s, the old code had 14.2% of its
requests above 1 ms and the new code 7.5%. The gap to the ceiling is symblock's 6 µs per request, in
about 25 cache misses of which none exceeds 0.7% of the profile.
