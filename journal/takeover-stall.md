# The stall of a takeover under load

## Problem

A crash may stall a request for 100 ms, and re-mirroring should reach 2 GB/s, both at 70% of
saturation. The first run of `performance.failover` (8 controllers of one shard and 4 GiB, `vireo`,
a quiet 32-vCPU VM) missed both by an order of magnitude:

| Offered ops/s | Longest wait before the fault | Crash stall | Re-mirroring |
|---|---|---|---|
| 306,000 (70%), first three crashes | 99 to 390 ms | 1,124 to 3,274 ms | 0.09 to 0.21 GB/s |
| 200,000 | 10 to 23 ms | 100 to 248 ms | 0.47 to 1.13 GB/s |

In the first run the rejoined cluster then kept a backlog of 10 s. Slices were still balanced by
count, so the probable cause is one overloaded controller.

## Where the time goes

Temporary log lines gave these times after SIGKILL, in 8 crashes:

| Step | Time |
|---|---|
| The reconnect is refused and a second observer agrees | 2 to 3 ms |
| The delta of 73 KB is encoded | 6 to 9 ms |
| etcd has committed it | 13 to 26 ms |
| The last shard has adopted it | 25 to 50 ms |

The guesses were process teardown and etcd, and both were wrong. The cost is in the event loop: one
batch of a shard took up to 24 to 67 ms at 70% of saturation before any fault, because replies from
mirrors and pool nodes wait behind the input of 600 hosts. Activation takes two batches and a
write-through about three, and a write may wait for the previous write-through first.

Saturation depends on those long batches: with 32,768 requests in flight, a connection carries
several per system call. 70% of it therefore needs a standing queue, and seven controllers need a
longer one.

## Options

Each row is two crashes, of the log's home and of its mirror, at 250,000 ops/s with 3 GiB caches, on
a machine that was compiling too. Differences below a factor of two are noise.

| Variant | Stall, ms | Re-mirroring, GB/s |
|---|---|---|
| Hosts wait for the map, 512 copied blocks in flight per shard | 152, 634 | 0.93, 0.40 |
| Hosts do not wait, 256 blocks | 299, 451 | 0.39, 0.22 |
| Hosts do not wait, 512 blocks | 243, 337 | 0.52, 0.60 |
| Hosts do not wait, 1,024 blocks (chosen) | 185, 203 | 1.12, 0.88 |
| Hosts do not wait, 2,048 blocks | 213, 332 | 1.69, 0.88 |
| Hosts do not wait, 6,000 blocks | 712, 810 | 1.02, 0.79 |

A small limit prolongs write-through, and a large one takes the CPU that the backlog needs.

- **Hosts do not wait for the map.** Re-mirroring commits 50 to 85 map versions in 2 s, and each one
  held every reply at the host for another round trip. A success is final under any map, so it is
  now delivered at once. All rows also have a related change: channels that waited 15 ms for a
  version used to fetch it all at once, thousands per process. Now one does per 15 ms.
- **The limit ramps** from 256 to 1,024 blocks in the first 300 ms, when the slowest requests are
  those that waited for the takeover itself.
- **A slice with a write-through backlog proposes "in sync" at once.** One pool write of 2 MiB per
  40 ms takes 12,800 blocks a second, and the log gets 19,000. Its writes waited up to 202 ms while
  the proposal was batched and backed off behind six other proposers.
- **A home that loses its mirror keeps its request count**, which ranks slices for re-mirroring. It
  was reset at the new epoch.

The last three were not measured separately. [Turns for busy connections](#turns-for-busy-connections)
and the sections after it describe today's design.

## What failed

A working set twice as large, to fill the caches, made destage the bottleneck: requests waited up to
3 s without any fault. The benchmark now leaves the saturation run's data in the caches instead.

The final run, which also had the load balancer and peers' input ahead of the hosts' backlog, was no
better at 70% and worse at 200,000 ops/s: 197 to 666 ms, against 100 to 248 ms in the first run. The
cause was not isolated. The probable one is that the limit on blocks in flight throttled copies only
because their acknowledgements waited behind hosts. Now that they overtake hosts, copies take the CPU
first. The options above were compared before that change, and need to be compared again.

Not built: a limit on the share of a shard's time that copies may take while hosts have a backlog,
and spreading the 600 map notices of a shard over several batches.

## Before and after the limit depended on the load

The final run above had 20 faults at 293,000 ops/s, 70% of 419,000:

| Fault | Count | Stall, median | Stall, worst | Redundancy returns after |
|---|---|---|---|---|
| None: the seconds before each fault | 20 | 0.11 s | 6.7 s | |
| Crash | 8 | 1.5 s | 4.4 s | 1.5 to 3.5 s |
| Pause or cutoff | 8 | 1.4 s | 7.0 s | 2.0 to 2.7 s |
| Crash with the etcd leader | 4 | 2.4 s | 9.0 s | 2.0 to 3.0 s |

The cluster did not keep up during the last three faults. The worst of the first 17 were 3.1 s, 1.7 s
and 2.5 s. Re-mirroring ran at 0.3 to 0.9 GB/s, with 54 to 95% of the earlier throughput, and at 0.6
to 1.4 GB/s at 200,000 ops/s.

Then the priority of peers' input was removed, and the copy limit was made to depend on the load
([the request path](request-path.md#a-crash-at-300000-opss)). Commit 72242a4 had five runs of four
faults, by the command in [the fault measurements](fault-measurements.md#stalls). A sixth was left out for lack of time.

| Offered ops/s | Steal time | Faults | Stall, ms | Redundancy returns after, s |
|---|---|---|---|---|
| 324,000 | 0.1% | Four crashes | 238, 1,085, 962, 230 | 5.4, 6.8, 9.6, 2.5 |
| 317,000 | 0.0% | The same | 279, 202, 2,364, 247 | 6.2, 3.3, 18.2, 3.3 |
| 332,000 | 0.0% | The same | 299, 437, 682, 275 | 4.9, 2.9, 10.2, 3.7 |
| 292,000 | 0.6% | Pause, cutoff, crash, crash with the etcd leader | 760, 802, 461, 1,508 | 11.0, 6.6, 8.8, 14.8 |
| 315,000 | 0.0% | The same | 836, 1,250, 493, 1,599 | 8.9, 6.5, 10.6, 4.7 |

Each run's victims are a home of the log, a mirror of it, the controller with the most dirty data, and
a home again. The median crash stall fell from 1.5 s to 368 ms, and hosts kept 98 to 100% of their
throughput. The cost is re-mirroring at 0.03 to 0.34 GB/s, and a single copy for up to 18 s instead of
3.5 s. Both targets are still missed.

The comparison includes every change between the two commits, and a run of four faults cannot show
the overload that began after 17. The third victim's crash had both the longest stalls and the slowest
copies of the crashes, and was not investigated.

## Turns for busy connections

Temporary counters in 20 ms buckets, in every shard and host thread, showed a crash at 236,000 ops/s:
the map was adopted after 40 ms, the disk committed in about 10 ms, and there were no read misses. But a
batch took 20 ms before the crash and 40 ms after it, and every hop costs one batch. A pool write took
60 to 115 ms, and 256 copied blocks per round trip gave 0.18 GB/s.

A shard is efficient only if several requests share a receive and a send, which needs a long wait per
connection. It does not need a long batch. The earlier priority for peers deferred input that had
already been received, one message at a time, and so lost the sharing. Now a host connection does not
receive again until its turn, 48 per batch, so its backlog coalesces in the kernel. Its output is held
for 3 batches, so that its replies share a send.

Switched every 2 s within one run on a busy machine, two windows each:

| Turns per batch, batches of held output | Saturation, k ops/s | p50 at 260,000 ops/s, ms |
|---|---|---|
| Off | 386, 411 | 8.8, 5.4 |
| 96, 0 | 456, 452 | 4.2, 7.0 |
| 96, 3 | 515, 509 | 2.4, 2.0 |
| 192, 3 | 500, 459 | 3.3, 3.2 |
| 48, 4 | 570, 531 | 2.6, 2.0 |
| 48, 3, in a second run (chosen) | 587, 582 | |

That also raised 70% of saturation from about 320,000 to 409,000 ops/s, the old saturation.

## Roofline

At saturation an operation costs a shard 14.6 µs, with about 6 requests per receive. At 70% of that,
seven survivors need 5.6 of their 7 cores even at that efficiency. Each request per receive means
about 11 ms of waiting, and a survivor needs 3 to 4. The slowest request waits about twice that input
delay, and the busiest survivor has 10 to 15% more load than the mean. So the queues alone take 80 to
120 ms. The victim's requests also wait 25 to 45 ms for the map.

A copied block cost the two shards about 6 µs, estimated from the throughput lost while copying. In
profiles the increase is nearly all memory copies: cache, output, kernel, input, cache. 2 GB/s would take
3 cores, and 1.4 are free at the longest queue. Both targets cannot hold together at this load while
shards do the copying.

## Pacing the copies

Single crashes on quiet VMs, with 1.6 to 1.8 GB to copy unless noted. Rates are from the counters, and
are higher than `performance.failover` reports, which polls `status`. Repeats differ by up to a factor
of 2, so only the large effects are certain.

| Offered ops/s | Variant, each including the ones above | Stall, ms | GB/s |
|---|---|---|---|
| 376,000 | Turns, one block per frame, and a fixed 512 blocks in flight | 412 | 0.66 |
| 376,000 | A fixed 128 instead, with 0.8 GB | 155 | 0.48 |
| 368,000 | 1,024, falling to 32 at an input delay of 70 ms, and a window from the receiver | 148 | 0.84 |
| 325,000 | The same | 215, 134 | 1.14, 1.22 |
| 322,000 | 100 ms at the minimum first, "in sync" held for 100 ms, map notices spread over batches | 115, 116 | 1.44, 1.34 |
| 322,000 | The same with 24 turns per batch (not kept) | 226, 138 | 0.99, 1.61 |
| 322,000 | That with sends of 32 KiB or more on kernel workers (the workers are kept) | 123, 93 | 1.35, 1.79 |

- **The last row peaks at 3.0 GB/s**, against 2.5 without the workers. An earlier pair with 512 blocks
  showed no gain, so the evidence is weak. Workers are used only during a repair, since they take
  other cores.
- **Holding "in sync"** cut a repair from about 125 map versions to about 75. Checking the routes of
  outstanding requests at each version had taken 7% of the hosts' time, and now needs one map access.
- **The tail** is the busiest shard, which is throttled most and finishes alone. The order by requests
  per block also leaves the coldest slices for last. After 2 s the minimum rises to 128 blocks, so
  overload cannot keep data at one copy for long.
- **Not measured separately:** the order, the pause of background destage, and one block per frame,
  which saves the receiver a copy of frames that straddle its buffers.
- **What failed:** a limit that reached its minimum at 40 ms of delay took up to 7 s, on a VM with
  much steal time, because the busiest survivor needs that delay without any copying.
- **Not built:** sending from the cache's slots without a copy, which needs them pinned until the send
  ends. **Not repeated:** delaying a write for an urgent re-mirror. With a healthy disk a pool write
  now takes 10 to 25 ms, which is no longer than the map change that such a write would wait for.

## The fullest controller

Its crash had been the worst, and the cause was placement. A rejoined controller took slices in key
order, so two that rejoined in turn shared most of theirs: one victim left 465 of its 636 slices to a
single survivor. The order is now random. A controller with few copies was also the cheapest target
for every new mirror, so dirty slices now count only syncing copies.

## Results

`performance.failover`, with the default mix of faults:

| Offered ops/s | Steal time | Crashes, ms | Pauses and cutoffs, ms | With the etcd leader, ms |
|---|---|---|---|---|
| 389,000 | 3.8% | Overloaded from before the first fault, with a backlog of up to 27 s | | |
| 367,000 | 0.3% | 125 to 175 in six; 955, 1,009 | 685 to 850 in five; 1,456, 1,688, 1,733 | 755 to 856 |
| 409,000 | 0.3% | 135 to 199 in five; 690, 1,789, 1,962 | 651 to 830 | 802 to 1,139 |

The first run measured its saturation without steal time, and never reached 70% of it again for long.
In the others, the 955 ms came with 5% steal time. All seven other outliers came with a mean disk write
latency of 7 to 28 ms, against at most 1.7 ms in the remaining 33 faults. Why the VM's disk slows down is
not known. In a trace of such a case, map versions stalled along with pool writes.

In the second run, rejoins after a cutoff stalled requests for 130, 1,417, 1,610 and 2,203 ms. The
probable cause was TCP's retransmission back-off on the victim's own connections. A shard now closes
them when it learns of its eviction, and the third run had 211 to 347 ms.

Another rejoin in the third run stalled requests for 991 ms, and its cause is not known. With 6
controllers at 200,000 ops/s, rejoins after a crash, a pause and a cutoff stalled them for 80 to 97 ms,
against 43 to 70 ms before each fault. The tool records the disk's latency only until the repair.

The logs have several "evicted" lines per eviction, and none is false. Nodes that reach the same
verdict compute the same version with the same hash, so each sees its proposal committed. The
benchmark also restarts every node before a series with cutoffs. It now counts the line that a running
process logs about itself: one per pause or cutoff, and none otherwise, in the last two runs.
