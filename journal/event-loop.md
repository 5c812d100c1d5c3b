# The event loop: batches, output buffers and polling

## Problem

`tools/transport_ceiling` sends the main job's messages with no logic, and the product's targets are
ratios to it. Whatever `UringReactor` loses against that program is lost for every component.

## Method

A temporary copy of the ceiling program ran on `UringReactor` instead of its own transport. Unless
noted: 4 shards, 6 host threads, confirmed reads, 2 s per run, loopback on a 32-vCPU AMD EPYC VM with
Linux 7.3. Compilers ran alongside (load average 7 to 17), so only figures in one table compare.

## Batch size

With `IORING_SETUP_DEFER_TASKRUN`, one `io_uring_enter` need not deliver every ready receive. The
loop can ask again while the kernel flags more work. 600 hosts, saturation, three runs:

| Completions collected before handling | k ops/s |
|---|---|
| One call, as the ceiling does | 243-252 |
| Up to 256 | 251-273 |
| Up to 1,024 | 283-297 |

In a second series the ceiling gave 260-278, 1,024 receive buffers 289-297, and 4,096 buffers with
batches to match 317-331.

A batch now takes up to `receive_buffer_count` completions. It only grows when a backlog exists, and
never waits for one. The count stays 1,024: 4,096 gains another 10% at saturation, but needs up to
128 MiB per shard, and a backlog of that size is far beyond the 1 ms latency target.

## Output buffers

The first version gave each connection two growing buffers from a pool of 32 MiB. With 6 deep-queue
hosts it reached 458-502 k ops/s against the ceiling's 585. The first guesses, batch size and
polling, were wrong: turning either off did not help. `perf stat` showed 204,000 page faults per run.
Buffers of several MiB overflowed the pool, and were freed, grown and faulted in again.

Output is now a queue of pooled chunks in three sizes, sent with `sendmsg` when there are several.
Nothing is copied to grow, and memory is released as it is sent. Page faults fell to 127,000. Three
alternating runs:

| | Ceiling, k ops/s | Reactor, k ops/s |
|---|---|---|
| 6 hosts | 604-644 | 532-587 |
| 600 hosts | 224-261 | 263-318 |

The remaining 7 to 12% with deep queues is not explained.

## Polling

Polling for a fixed time after every event would make heartbeats keep an idle cluster busy. The loop
polls only while most recent events came within 500 µs of the previous one. Between polls it calls
`sched_yield`; if that runs another thread, it stops polling for 50 times as long as it lost. 60
hosts on 2 threads:

| Load | Mode | p50, µs | p99, µs | Shard CPU per op, µs |
|---|---|---|---|---|
| 20,000 ops/s | sleeping | 246-261 | 407-411 | 77-81 |
| | adaptive | 128-131 | 316-323 | 147-148 |
| 20,000 ops/s, all 6 threads on 2 cores | sleeping | 471-500 | 1,300-1,430 | 56-57 |
| | adaptive | 387-547 | 1,282-2,920 | 53-58 |
| 500 ops/s, one run | sleeping | 458 | 761 | 254 |
| | adaptive | 457 | 686 | 246 |

Polling halves the median where cores are free, and uses no extra CPU when they are shared or the
load is low. One of the two runs on shared cores had twice the p99; two runs cannot tell whether
polling or the compilers caused that.

## Busy time is not linear in load

Batches grow with load, so the cost per operation falls. With 600 hosts, shards were busy for over
90% of the time at 100,000 ops/s and saturated at about 250,000. Busy time therefore understates the
differences between loaded shards, and operation counts do not.
