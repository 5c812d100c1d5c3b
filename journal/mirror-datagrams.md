# Mirror links on datagrams

## Problem

At 234,000 ops/s, 0.1% packet loss gave a p99 of 20 to 88 ms, and 1% a p99.9 of 350 to 650 ms. One TCP
timeout of 200 ms on a mirror link delays thousands of requests.

## Method

`vireo` on loopback, with 8 controllers and 600 hosts, without a crash. The commit "Carry mirror links in
datagrams, with experiment switches" changes the design in all controllers every second. A cell covers two to
four such seconds of one run, so a backlog can spill into the next design's second. The window was then at
most 64 segments, and segments shared the hosts' socket.

## Options

"Holding" delays records and barriers while the previous barrier is unacknowledged, up to a time limit.

| | TCP | Datagrams | Holding 50 µs | Holding 200 µs |
|---|---|---|---|---|
| 280,000 ops/s: p50, µs | 127-181 | 113-126 | 105-128 | 105-127 |
| Controller CPU per operation, µs | 24.9 | 24.3 | 23.4 | 23.8 |
| 360,000 ops/s: p50, µs | 175-199 | 152-177 | 128-154 | 128-158 |
| Controller CPU per operation, µs | 20.4 | 20.2 | 19.8 | 19.6 |
| Highest p99, ms | 0.8 | 77 | 0.5 | 5.2 |
| 420,000 ops/s: % above 1 ms | 14-51 | 32-44 | 2-49 | 0.5-57 |

Datagrams lower the median, but save almost no CPU time. Holding saves 2 to 4%, which is within the noise of
these runs, but a [longer comparison](small-request-capacity.md) confirmed it.

## Packet loss

The product has a window of up to 256 segments, and separate kernel sockets for segments, so that they bypass a
backlog of requests. Neither change was measured by itself. Each second of one run at 280,000 ops/s:

| Loss | p99, ms | p99.9, ms |
|---|---|---|
| None | 0.44, 0.41, 0.42, 0.38 | 1.1, 0.7, 0.6, 0.6 |
| 0.1% | 0.39, 0.46, 132, 0.44 | 4.1, 4.1, 178, 4.2 |
| 1% | 4.1, 4.1, 4.2, 4.1 | 7.9, 8.3, 8.3, 8.4 |

This is why datagrams are the default. The second with 132 ms is unexplained. Similar seconds occurred without
loss, as above, and once at 1% with holding.

## Against 0.1.0

Three alternating runs, together with slow-node detection, heavy-volume limits and the takeover changes. The rate at
1 ms was 273, 242 and 257 k ops/s against 181, 166 and 181. Its crash stall was 419, 286 and 327 ms, against 100 to
174 ms before these changes. Deep queues gave 558, 672 and 766 k against 977, 893 and 889. Segments caused the second
regression, and [large batches now use TCP](saturation-regressions.md). At 260,000 ops/s, 0.1% loss gave a p99 of 0.92 and 0.66 ms, and 1% a p99.9 of 12 and 5.6 ms.

In those runs the hosts' queries also went to the priority sockets, and so overtook their requests. That was the
first guess for the stall, and it was wrong: after the fix, three crashes stalled for 332, 426 and 380 ms.
