# Large requests

## Problem

Eight hosts with 1 MiB requests reached 2 GB/s, at 3.1 ms of controller CPU per request. A 4 KiB
request also waited for the credits of large ones, and then behind them in both TCP streams.

All runs: 8 controllers of one shard with 512 MiB, 8 hosts with 8 requests each, 70% writes, 2 or 3 s,
beside compilers on a 32-vCPU VM. CPU time per request is the figure to trust.

## Where the time went

The first guess was cold copies: a mirrored write is copied 8 times on the controllers. The profile
gave them about 40%. The larger cause was the benchmark. It aligned requests to 4 KiB only, so 255
of 256 writes crossed an extent and ran the [intent protocol](writes-across-slices.md), which stores
and mirrors the payload once more and then sends each part to its home.

| 1 MiB requests | GB/s | Controller CPU, µs |
|---|---|---|
| Aligned to 4 KiB | 2.1 | 3,130 |
| Aligned to 1 MiB | 4.5 | 1,230 |

The size sweep now aligns requests to their size, as fio and file systems do. `mixed` does not, so
its figures keep that cost, and the fault campaign keeps that coverage.

## Options, with aligned requests

| Change | Controller CPU, µs, two runs | Kept |
|---|---|---|
| None | 1,326, 1,302 | |
| `mallopt`: no trimming below 64 MiB | 1,028, 1,023 | Yes |
| jemalloc instead | 1,036, 939 | No: it is [slower with 600 hosts](host-cost.md) |
| jemalloc with huge pages | 1,065, 932 | No |
| That, and a deferred write takes the assembler's buffer instead of a copy | 1,070, 906 | No |
| That, and Reno instead of BBR | 960, 884 | Decided with the event loop |
| That, and receive buffers of 128 KiB instead of 32 | 840, 938 | No |

Each large frame is assembled in its own allocation, and glibc gave the memory back to the kernel
at almost every `free`. Page faults and unmapping were a fifth of the time.

Taking the assembler's buffer was tried again with glibc: 1,072 and 1,048 against 1,150 and 1,002.
`memmove` fell only from 11.7% to 10.5% of the profile, because few writes are deferred.

What remains of a shard's time: 16% copies between sockets and buffers, 12% assembling frames, 12%
copies into and out of the cache, 3% checksums, 9% wake-ups and TCP timers, and most of the rest is
TCP and page allocation. Receiving straight into the cache would remove the assembler's copy, but a
multishot receive cannot choose its destination.

## Small requests behind large ones

Two credit queues on one connection would not help with the bytes that are already in the streams,
up to 4 MiB each way. So requests over 64 KiB use a second connection, which a host opens on first
use. Each connection has its own credits and detects silence by itself.

One host with 64 requests in flight, half of them 4 KiB log writes and half 1 MiB, one run each:

| | Small p50, ms | Small p99, ms | GB/s |
|---|---|---|---|
| One connection | 13.0 | 30.4 | 1.8 |
| Two | 6.5 | 15.9 | 2.1 |

The host's one thread is saturated in that test, so the rest is its own event loop and the shards'.
The cost is twice the sockets for hosts that send large requests. An NBD connection is one stream,
so its own small requests still follow its large ones as far as the server.
