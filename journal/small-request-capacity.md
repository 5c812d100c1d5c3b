# What limits the rate at 1 ms

## Problem

The rate at 1 ms through a crash was 242 to 291 k ops/s, against a target of 450 k. At 360 k without a crash, some
seconds had a p99 of 77 to 130 ms.

## Roofline

450 k ops/s on 7 shards allow 15.5 µs per operation at full utilization. With 256 requests in flight, a shard needed
19.6 µs. On a disturbed VM its samples were 35% UDP sends, which on loopback include the delivery, 14% io_uring calls,
mostly receives, 34% user space, and 14% polling. No function of the product had more than 2%. Copies and checksums had 7%.

## Method

The commit "Add experiment switches for the small-request path" has the reply thread and a few of the switches, which
are read from a shared file. A driver changed them in all processes every 20 ms, in random order, and compared each phase with the baseline of
its round. Errors are standard errors of the median. The cluster has 8 controllers with two partners each and 600 hosts on 8 threads, on two
32-vCPU AMD EPYC VMs that ran nothing else.

## Slow seconds

Page faults, preemption and long steps were the suspects. A trace of every event loop phase above 0.7 ms, at 380 k ops/s,
found them in few seconds. Nearly all long phases were ordinary sends and input handling of large batches: the rate was
86% of the closed loop's. A shard that falls behind gets queries and TCP requests, which cost more, and its segments
then also waited for [receive buffers](takeover-overload.md).

## Options

`vireo` with 256 requests in flight, from 409 k ops/s.

| Change, by itself | Gain, ± 1% | Kept |
|---|---|---|
| SipHash without OpenSSL, which looks up parameters by name in each call | 3.9 | Yes |
| Hold records up to 200 µs for the previous barrier; 500 µs | 3.4; 3.0 | 200 µs |
| Prefetch for all datagrams of a batch, in two stages | 2.3 | Yes |
| One list of free frame buffers per thread | 2.0 | Yes |
| No `UDP_SEGMENT` for a single block | 2.2 | No: it halves the socket buffers |
| `pause` instead of `sched_yield` | 1.0 | No |
| Prefetch a host's link, and leave its alarm set | 0.8 | No |
| Non-temporal stores on the mirror | 0.4 | No |
| Prefetch the completion records | 0.2 | No |
| Mirror links on TCP | 0.0 | No |
| Cache that a connection has no output | -0.2 | No |
| At most 16 datagrams per batch instead of 64 | -6.1 | No |

The kept changes and three of the neutral ones together gave 7.4%. At 350 k ops/s offered, they lowered the mean
latency by 18%, and the requests above 1 ms from 11.3 to 3.2%.

## A second thread per controller

One run each on the second VM, with up to 3% steal time, without a crash. Cells have the percentage of requests above 1 ms
in the best and the worst of four seconds.

| k ops/s | One shard | One shard, and a thread that sends its replies | Two shards, 12 host threads |
|---|---|---|---|
| 280 | 0.2, 0.9 | 0.6, 10 | |
| 340 or 350 | 24, 62 | 1.2, 4.1 | 0.8, 2.8 |
| 370 | 53, 81 | 0.5, 2.3 | |
| 400 | 100, 100 | 1.5, 87 | 1.3, 4.9 |
| 450 | | | 2.5, 9.5 |

The reply thread raised the closed loop from 489 to 611 k ops/s. It was rejected because it occupies a core, and a second
shard on that core kept a lower median: 0.21 ms at 400 k against 0.30 ms or more.

Two shards do not double the rate because the VM has fewer cores than vCPUs. `openssl speed -multi N sha512` gave 730,
654, 555 and 474 MB/s per process with 8, 16, 24 and 32. With 28 polling threads, single threads also waited 5 to 80 ms per second
in the run queue, and the closed loop reached only 539 k ops/s, at 4% steal time.

Two controllers with 6 shards each had 0.6% of their requests above 1 ms at 400 k ops/s, 1.5% at 450 k and 1.6% at 500 k.

## What remains

After a crash at 280 k ops/s, 19 to 30% of the requests were above 1 ms, in a run with 3% steal time that had
already failed before the crash. The target needs a shard at about 11 µs per operation, and the kernel alone takes about 10.
