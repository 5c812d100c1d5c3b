# The stall of a takeover with two partners

## Problem

At about 290,000 ops/s of `vireo`, a crash stalled requests for 100 to 174 ms. Release 0.1.0 stalled them for
43 to 52 ms at 190,000. The target is 25 ms, and it is still missed.

## Trace

Temporary trace points, at 280,000 ops/s with 8 controllers of 1 GiB on a 32-vCPU VM. Each column is one crash of
the log's home. The second run had stalls of up to 120 ms before its first fault, for an unknown reason, and includes
unrelated changes. It shows no gain in total.

| Step, in ms | Before | With the first five changes below |
|---|---|---|
| Verdict, from SIGKILL | 1.8 | 1.9 |
| Planning and encoding 91 KB, on 8 nodes at once | 2.9 to 6.1 | 2.9 to 5.4 |
| The winner's etcd request | 4.3 | 7.4 |
| Decoding on the proposer, after the commit | 2.4 | 0.01 |
| Decoding on each other node | 2.0 to 3.1 | 0.9 to 3.1 |
| The last shard has adopted the map, from SIGKILL | 20 | 24 |
| From the eviction's commit to that of the first swaps | 22 | 9.5 |
| Longest stall | 94, and 204 in a second run under `perf` | 214, and 247 and 185 in two more crashes |

The map is not the regression. The victim's two partners get 1.5 times their requests, and two thirds of those are
for slices that write through. After the first swaps each still had about 42,000 ops/s, against 38,000 on the
others. Their hosts' input waited for up to 50 ms, until re-mirroring ended after 0.9 s. Batches took up to 9 ms.
A partner's profile is flat: 43% kernel, 8% checksums, and 6% `CompletionTable::find_records`.

From 1 s after the crash, the survivors were within 1.04 times the mean, and the map did not change during the
load. But a new planner had no load model for three rounds, so after its predecessor's crash nothing was swapped.

The floor is an estimate: 2 ms for the verdict, 3 ms for etcd, 2 ms to plan and decode, and 1 ms for a pool write.
A partner then needs about 4 ms for the requests that have waited.

## Changes

| Change | Outcome |
|---|---|
| The proposer decodes its delta while etcd commits it | Kept. It saves 2.4 ms. |
| A change of nodes that removes no shard checks only the changed slices | Kept. The median decoding time fell from 2.3 to 1.3 ms. |
| The planner swaps as soon as it adopts an eviction | Kept. See the table. |
| The planner's successor keeps a load model, from repeated reports | Kept, and tested only in the simulator. It doubles the load reports' traffic. |
| A slice that writes through counts 1.4 times its load | Removed. The other survivors get up to 1.09 times the mean in the model, and the run above shows no gain. |
| The eviction of a controller does not plan the pool | Kept, not timed. That planning was about a tenth of the control loops' samples. |
| etcd's election timeout is 300 ms instead of 500 | Kept, not timed. A leader is due within 600 ms unless the vote splits. |

Not built: deltas that name the transition, since planning takes longer than decoding, and etcd took 4 to 5 ms
for small deltas too. Four partners would halve each partner's surplus, and are the next design to measure.
