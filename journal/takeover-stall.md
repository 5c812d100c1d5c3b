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

The last three were not measured separately. The last section has the result
of all of them.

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
faults, by the command in [failures](../docs/failures.md#stalls). A sixth was left out for lack of time.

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
