# Small requests as datagrams

## The problem

Release 0.1.0 saturated near 600,000 ops/s, but kept p99 within 1 ms only to about 170,000. With 600
hosts, requests share no message at low latency, and a shard spent five sixths of its time in TCP.

Unless a section says otherwise, the figures are single runs of 1 to 4 s on loopback, on a 32-vCPU VM
that other work disturbed. Differences below 10% mean nothing. Commit 5ad4a1c has all the variants behind
`SYMBLOCK_X_*` environment variables.

## The roofline

| Per operation on a shard | µs | Source |
|---|---|---|
| Sending the reply, which on loopback includes its delivery | 6.5 | A prototype without the product's logic, at 400,000 ops/s |
| Receiving from hosts and partners | 3.0 | The same |
| Sending to two partners | 3.8 | The same; 1.5 at saturation |
| Two SipHash values, through OpenSSL | 0.19 | A loop |
| One more CRC32C of the block | 0.15 | A loop |

That is 13.6 µs before any logic. 450,000 ops/s on 7 shards allows 15.5 µs, so that rate is out of this
machine's reach at 1 ms. The product served 348,000 ops/s of `uniform` on 8 shards with 192 requests in
flight, at a median of 0.5 ms and 22 µs per operation. In the profile of a second such run, a shard spent 30% in UDP sends, 17%
in TCP sends, 9% in receives, 9% elsewhere in the kernel and 32% in user space. The transport's own
code was about 5% of the total, mostly cache misses on the channel's state, which is now prefetched.
That change was not measured by itself.

## Reliability

| Option | Verdict |
|---|---|
| Execute a repeated request again, since writes are exactly-once | Rejected on paper. A late error reply can complete a write whose second copy is then applied, and the two ends disagree about credits. |
| Retransmit as datagrams, with "pending" replies | Rejected on paper. It needs back-off and congestion control of its own. |
| Seven slots per channel. Both ends keep their frame, and repeat it once over TCP | Chosen. Handlers get each frame exactly once, so no protocol changed. It costs one more copy of a block. |

The minimum timeout is 4 ms, not a few round trips. With 0.1% loss, 0.2% of the requests wait for it,
which cannot move p99. A short timeout, however, turns every brief stall of a busy shard into TCP work.
Each host sends to a shard only every 10 ms, so its estimate cannot follow such stalls. This is
reasoning: a 0.5 ms timeout was not measured.

Datagram replies at first counted as a sign of life, which would have hidden a TCP connection that had
stopped with a large request in it. They no longer count while any request is late.

## System calls

Closed loop with 24 requests per thread, in k ops/s.

| Variant | 8 shards, disturbed | 4 shards |
|---|---|---|
| Multishot `recvmsg` in io_uring, and `sendmmsg` | 348 | 187 |
| The shard polls, and calls `recvmmsg` | 313 | 193 |
| The shard calls `recvmmsg` in every batch | 310 | 205 |
| Sends through io_uring | 252, with 5% steal time | 219 |
| Hosts poll, and call `recvmmsg` | 289 | |
| No `UDP_SEGMENT` for a single datagram | 326 | |
| An MTU of 1,500: three fragments, with GSO and GRO | | 192 |
| An MTU of 1,500: TCP alone | | 150 |

The two series rank the variants in opposite orders, so they show no winner. The first stays, because it
costs nothing for idle sockets, and a shard has 20 under a stock kernel's buffer limit. It has 64 receive buffers of its own,
which bound a batch.

## Backlogs

The first guess was that a fixed credit would hand a backlog to TCP and take it back afterwards. It did
not: behind a backlog, datagrams timed out and were sent twice.

| `vireo`, 8 shards, 600 hosts | Fixed credit | A credit of 2 above 10 ms |
|---|---|---|
| 280,000 ops/s for 7 s, with one shard stopped for 50 ms: retransmissions | 242,000 | 44,000 |
| Median | 10.6 ms | 0.74 ms |
| p99, which was as high before the stop | 147 ms | 73 ms |
| Saturation; TCP alone reached 511,000 ops/s | 344,000 | 364,000 |

That variant judged by the peak latency, which took repeated losses for a backlog in the simulator. The
last reply's latency decides now.

Saturated with `uniform` on 4 shards, a fixed credit gave 229,000 ops/s, a credit of 2 gave 281,000, one of 1
gave 297,000, and TCP alone 306,000. With 1, the return to datagrams is unmeasured, so 2 stays. The much larger gap with
`vireo` is unexplained. In its profile two shards were the limit, and used almost only TCP.

## Queries instead of retransmissions

At 400,000 ops/s the median was 0.23 ms, but some seconds had 15 to 40% of their requests above 1 ms. A
trace of every event loop in steps of 50 ms showed a feedback. After a stall of 4 ms, each waiting request
was sent again over TCP, which cost the shard as much as the request. That raised the latency beyond 10 ms,
where the credit of 2 moved more requests to TCP, with too few per connection to share a receive. A host with
a backlog also retransmitted requests whose replies were in its own socket.

`vireo` at 340,000 ops/s, with one controller stopped for 20 ms in each of three seconds:

| | Requests above 1 ms in those seconds | Longest wait |
|---|---|---|
| Retransmission after 4 ms; a credit of 2 above 10 ms | 2.6, 7.4, 2.3%; and 9.7, 4.2, 5.4% | 114 and 127 ms |
| No retransmission before 100 ms, and a fixed credit | 1.4, 1.7, 1.6% | 31 ms |
| A query after 4 ms; TCP by the mean queue depth | 2.6, 1.6, 2.7% | 30 ms |

The second row would add 100 ms to every loss, so the third was chosen. A query has 52 bytes and waits behind
its request, so the shard can tell a loss from a delay. A minimum timeout of 12 ms showed no gain in one
disturbed run.

## Packet loss

130,000 ops/s of `uniform` on 4 shards, with a share of all TCP and UDP packets dropped for 2 s:

| Loss | p99 | p99.9 |
|---|---|---|
| 0.1% | 0.65 to 0.69 ms | 4.3 ms |
| 1% | 212 to 233 ms | 237 to 298 ms |

The second row misses the goal of 20 ms. The estimate had been that only 0.04% of the requests lose both a datagram
and its retransmission. The latencies match TCP's minimum timeout of 200 ms, probably on the mirror links, where one
timeout delays thousands of requests. `TCP_RTO_MIN_US`, from Linux 6.15, is untried.

## Mirror links

The prototype, with 4.5 µs of logic and two partners; two runs each.

| | TCP | UDP |
|---|---|---|
| 300,000 ops/s: median | 212, 182 µs | 140, 151 µs |
| 400,000 ops/s: median | 394, 305 µs | 250, 279 µs |
| 400,000 ops/s: p99 | 3.1, 1.7 ms | 0.67, 0.65 ms |
| Saturation | 491,000, 498,000 | 499,000, 459,000 |

Datagrams save no CPU time there, but they did pass 1 ms at a rate where TCP failed. The product's
[mirror links](mirror-datagrams.md) add order, loss recovery and congestion control, which the prototype lacks.

## Congestion control

On separate machines with a round trip of 2 to 3 ms, Reno's window on the mirror links stayed at 7 to 18
segments under faults. BBR from the start had added a third to the median on loopback
(`request-path.md`), so a connection changes to it only once loss limits it.

| 10,000 ops/s offered: served, and p99 | 1% loss | 5% reordering |
|---|---|---|
| Reno | 6,800, 7.8 s | 3,500, 17 s |
| BBR | 10,000, 106 ms | 10,000, 133 ms |
| Reno, then BBR | 10,000, 99 ms | 10,000, 52 ms |
