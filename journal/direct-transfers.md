# Large messages without intermediate copies

## Problem

1 MiB writes were 16% slower than in 0.1.0, reads 25% and `mixed` 10%. Mirrors and reads had begun to verify
each block. Those checksums stay, so the time had to come from the copies.

## Roofline

One core of a Zen 4 VM, on 4 KiB blocks in random order. A cold block is in no cache of the CPU.

| Pass | µs per MiB |
|---|---|
| CRC32C of a warm block; of a cold one | 22; 162-172 |
| The latter, prefetching two blocks ahead into the first cache level; into the second | 177; 107-116 |
| Copy from a cold block, or into one | 165-178 |
| Copy into a cold block with non-temporal stores | 63 |

| Copies of a 1 MiB request, those of the kernel included | Before | Now | Minimum with TCP | Checksum passes |
|---|---|---|---|---|
| Write: host | 2 | 1 | 1 | 1 |
| Home | 6 | 3 | 2 | 1 |
| Mirror | 3 | 2 | 1 | 1 |
| Read: home | 2 | 1 | 1 | 1 |
| Host | 3 | 2 | 1 | 1 |

A hop now takes one `sendmsg`, one completion and a few calls of `recv`, instead of 33 completions. At
170 µs per copy, a write costs the controllers at least 550 µs, and the five copies 900 µs. It takes 1,350.

## Design

- **Sending.** A frame's blocks go from the cache, or the host's buffer, to a `sendmsg` that does not block.
  Whatever the socket refuses is copied to the output queue. So no slot has to be pinned.
- **Receiving.** A socket that meets a large message cancels its multishot receive, and calls `recv` on the
  message's own buffer. Those calls do not block either, so the kernel never holds that memory.
- **A deferred write** takes over that buffer. This had [gained nothing](large-requests.md) while few
  writes were deferred.

## Each change

The `large-writes` and `large-reads` loads of `performance.load_shapes`, one run of 2 s each on an idle EPYC VM without AVX-512.
The two runs of the same reads differ by 7%, so smaller differences mean nothing.

| | Writes per second | Controller CPU, µs | Reads per second | Controller CPU, µs |
|---|---|---|---|---|
| 0.1.0 | 2,700 | 2,219 | 9,160 | 676 |
| None of the four changes | 2,678 | 2,268 | 6,988 | 759 |
| All four | 4,701 | 1,348 | 8,599, 9,179 | 641, 599 |
| Without direct sends | 4,049 | 1,529 | 8,333 | 618 |
| Without direct receives | 3,493 | 1,767 | 7,812 | 689 |
| Without taking the buffer | 3,923 | 1,595 | | |
| Without the mirror's non-temporal stores | 4,496 | 1,359 | | |
| All four, and a read prefetches whole blocks (kept) | | | 10,512 | 525 |
| Or only their first 256 bytes | | | 8,561 | 625 |

Lowering the threshold from 64 to 32 KiB raised 64 KiB requests from 68,000 to 80,000 per second on a busy VM.
16 KiB gained nothing more.

The largest item that remains on the Zen 4 VM is its kernel zeroing the pages of socket buffers: 16% of a shard's
samples for writes and 25% for reads. `vmsplice` would avoid them, and was not built. The socket would refer to a
slot until the peer has read it, and by then the slot may hold another volume's block.

## The p99 at 256 KiB

It was 273 ms against about 100. The first guess, TCP's 200 ms timeout, was wrong: the kernel counted none. Reads
had a p99 of 10 ms and writes of 130. The closed loop's 256 requests collect as writes at the busiest shard, which
serves its partners' records first and only 1 MiB of its own requests per batch.

`performance.request_sizes --duration 1 --set=data_size=512M --paths library --sizes 262144`, six or eight runs each,
beside builds on other cores:

| | p99, ms: median (range) | Median ops/s |
|---|---|---|
| 0.1.0 | 77 (50-107) | 18,500 |
| 1 MiB per batch and per mirror link, one run of 3 s | 191 | 22,600 |
| 4 MiB | 106 (60-138) | 24,600 |
| 4 MiB, and 32 MiB of direct input from hosts instead of 4 | 142 (95-193) | 24,100 |
| That, with 4 MiB of credits per shard | 110 (89-147) | 24,300 |
| **16 MiB** | 76 (59-145) | 25,000 |

Those limits exist for the latency of small requests, so they rise only after 0.5 s without one. The first small
request after that may wait for a long batch.

## Result

Three alternating runs on an idle 32-vCPU EPYC VM without AVX-512, with two partners per shard.

| | Driver | 0.1.0 | Now |
|---|---|---|---|
| 1 MiB writes per second | `load_shapes --duration 3 --warmup 1` | 2,935, 2,596, 3,111 | 4,668, 4,937, 5,214 |
| 1 MiB reads per second | The same | 8,076, 8,171, 7,501 | 9,605, 9,318, 11,225 |
| `mixed`, k ops/s | The same | 19.0, 19.4, 20.4 | 25.3, 26.2, 24.2 |
| 256 KiB, k ops/s | `request_sizes`, as above | 17.9, 19.8, 18.2 | 25.5, 28.4, 25.0 |
| Its p99, ms | | 105, 90, 86 | 68, 81, 113 |

One run per path of `request_sizes --duration 1 --set=data_size=512M`, and of `sleeping_hosts --duration 0.25 --sleep-ms 5`:

| | 512 B | 4 KiB | 16 KiB | 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|---|---|
| k ops/s; p99, ms: library | 598; 17 | 566; 17 | 226; 61 | 84; 235 | 25.5; 111 | 6.4; 47 |
| Agent | 518; 11 | 479; 12 | 193; 70 | 75; 260 | 21.9; 102 | 4.4; 55 |
| Controllers' NBD ports | 557; 10 | 465; 12 | 175; 51 | 71; 172 | 19.5; 103 | 4.8; 39 |
| Sleeping, µs of a write / a read: library | 501 / 332 | 327 / 310 | 343 / 350 | 428 / 402 | 649 / 544 | 1,320 / 1,003 |
| Agent | 591 / 405 | 376 / 370 | 387 / 334 | 592 / 482 | 752 / 633 | 1,614 / 1,427 |
| A controller's NBD port | 500 / 345 | 354 / 320 | 370 / 330 | 472 / 412 | 779 / 762 | 1,647 / 1,388 |

The worst gap had been the agent at 256 KiB, with 47% of the library's rate. It now has 86%. Two regressions remain in this
table. The p99 at 64 KiB was 46 to 73 ms with 0.1.0. Such requests count as small, so no bulk limit applies, and the cause
was not profiled. The library had reached 975,000 ops/s at 4 KiB before [mirror links used datagrams](mirror-datagrams.md).

With four partners, three runs on a busy VM gave a p99 of 149, 56 and 117 ms at 256 KiB, and of 226, 344 and 82 ms at 64 KiB.
