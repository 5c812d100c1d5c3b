# Receiving datagrams without io_uring

## Problem

With a multishot `recvmsg` waiting on each socket, every sender woke the receiver's ring, although that thread was polling. In a profile at
100,000 ops/s on 4 shards, the wakeups took 4.3% of a shard's time and the deferred receives 12%.

Under a backlog, a host read 128 datagrams per batch, but up to 32 MiB from TCP. Its replies waited in its sockets until their requests timed out.

## Design

A loop reads its sockets with `recvmmsg`. The ring polls a socket only while the loop sleeps, or after 16 ms without a datagram. A host thread has
many sockets, so it reads only those with an outstanding request, and all of them every 2 ms. It repeats that until they are empty, up to 16 times.
This replaces the multishot receives, their two buffer rings and their scheduler.

Reading every recently used socket was rejected on paper: at 1,000 ops/s per host, most reads would be empty, and most replies would still need a wakeup.

## Measurements

`vireo` on a quiet 32-vCPU VM with 8 controllers of 2 shards and 12 host threads, in a closed loop. Each cell is the median of three or four seconds.
Only runs with less than 1% steal time are listed. The old build had one such run.

| Requests per thread | Multishot | `recvmmsg` |
|---|---|---|
| 20: k ops/s | 439 | 456, 472 |
| 20, pinned | 465 | 484, 483 |
| 32, pinned | 508 | 512, 545 |

That is about 4%. In an open loop at 400,000 and 500,000 ops/s, the new build had the worse tails in those runs, up to 143 ms against 2.6.
They predate the repeated reads of hosts, and began 3 s after the start, while the balancer was still splitting the log.

## What gained nothing

Variants alternated every second on one cluster, with 4 shards and 3 host threads on 8 vCPUs beside compilers, and 16 requests per thread.

| Variant | k ops/s | p99, µs |
|---|---|---|
| As built | 135 | 787 |
| `sched_yield` only every 30 µs | 132 | 779 |
| The same, with 20 `pause` instructions between reads | 139 | 762 |
| Sending the output of prioritized datagrams before reading requests | 119 | 885 |
| Holding mirror records for 400 µs instead of 200 | 128 | 820 |
| No `UDP_SEGMENT` for a single datagram | 125 | 836 |
| At most 8 requests per batch | 128 | 795 |

The same variants at full size had 7 and 11% steal time, and show nothing.

## Mirror links

A link changed to TCP above a mean batch of 12 KiB, which small requests reach with two partners. A limit of 48 KiB gave 339,000 ops/s against 328,000 with
one shard per controller. With 3 hosts and 256 or 1,024 requests each, a limit of 32 KiB cost 6 and 11%, in a build whose samples were still capped at 48 KiB.
The limit is now 32 KiB, with samples of up to 128 KiB.
