# Flushes made a takeover collapse

With 12,000 volumes that were each flushed every 5 s, the crash of one of four controllers stalled all requests for seconds.
The volumes had no data, so the flushes had nothing to do. The main job sends no flushes, and no fault test had sent many.

All figures are from Release builds on a few cores of a shared, busy 32-vCPU VM. They compare builds, and are no rates of the product.

## The trace

A profile of one survivor of 0.3.0, for 4 s from the crash, with 4,096 slices:

| Share | Where | Why |
|---|---|---|
| About 50% | `SliceFlusher` and its callees | Every flush became a part in each of about 700 unmirrored homes, and each run of a home examined all of its parts again. |
| 15% | `malloc` and `free` | Each of those parts allocated a destage pass. |
| 7% | `FlushCoordinator::group_ranges` | Each reply after a map change visited all slices of its shard, for each flush. |

That made batches long. A batch started one slice copy, so the homes stayed unmirrored for longer, and more flushes arrived meanwhile.

## The changes

1. **A shard visits only the slices with the volume's dirty blocks or inherited records.** Unmirrored and inactive homes were visited for
   two reasons. Their witnesses had to confirm them, which 2 replaces. And an inactive home was assumed not to know its writes. It does:
   it has each acknowledged write as a dirty block or a logged record, or the slice was clean. A home also examines only the flushes whose pass has had a reply.
2. **Witnesses confirm to the coordinator.** A confirmation proves only that the witness had no newer map at some time after the request arrived.
   The coordinator already gets a reply, with a map, from nearly every mirror. So mirrors need no barrier at all, and a slice without a mirror adds one ping per pool shard.
3. **Flushes share plans.** The shards to ask, and the ranges that a map change has uncovered, are computed once per map version.
4. **Flushes share messages,** one per shard and batch in each direction. Each entry is answered when it is done, so no volume waits for another.
5. **A batch starts copies until it has listed 2,048 blocks,** and the targets take turns. A slice of that size is still alone in its batch.
6. **Any shard coordinates.** The host picks a random key's home, and keeps it for 10 ms. A flush is no longer a request for block 0.

| Option | Why not |
|---|---|
| One barrier per witness link and batch, from each home's shard | It adds a round trip, and a message per partner in every shard. 2 needs neither. |
| One reply per batch | A volume whose pool replicas are down would stop the others. |
| After a map change, ask again every shard that has a new epoch, and keep no ranges | A flush that takes longer than the interval between moves would never finish. |
| Wait for the previous batch's replies before sending the next | It adds latency to an unloaded commit. Batches grow with the backlog anyway. |
| One message per controller, which reaches its shards in memory | Not built. It matters with many shards per controller, and fits behind `FlushSender`. |

A flush still costs one entry per shard. A volume's only writer could name its ranges, for which `FlushPlanner::plan_ranges` already lists homes and witnesses.
The new cost is that a flush waits for the node of a syncing copy before that copy is a witness. Such a node almost always has homes too.

## Results

2,400 flushes/s, with one line per build and core count:

| Cores | Build | Longest request, s | Redundant after, s | Largest heap, MiB |
|---|---|---|---|---|
| 4 | 0.3.0 | 1.8, 1.1, 1.3 | 3.8, 6.4, 5.6 | 350, 258, 266 |
| 4 | New | 0.12, 0.15, 0.10 | 0.4, 0.3, 0.3 | 171, 168, 167 |
| 2 | 0.3.0 | 7.9, 7.8, 10.7, 19.9 | 9.0, 10.3, 11.8, 20.3 | 618, 589, 688, 902 |
| 2 | New | 0.17, 0.16, 0.15 | 0.9, 0.6, 0.5 | 164, 168, 172 |
| 1 | New | 0.28, 0.64, 0.49 | 0.6, 1.2, 1.0 | 158, 168, 166 |

No run evicted a running controller. On other VMs, 0.3.0 had done so.

Each change's own gain, at 12,000 flushes/s on 2 cores, with two runs each. 1 and 2 depend on each other, and were not measured apart.

| Build | Longest request, s | Redundant after, s | In the simulator |
|---|---|---|---|
| New | 0.21, 0.20 | 0.5, 0.9 | 0.06 messages per flush, for 256 flushes at once |
| Without 3, for first attempts | 1.70, and above 2 before the crash | 0.7 | 256 times the visits of slices |
| Without 4 | 0.29, 0.18 | 1.0, 0.7 | 6.0 messages per flush |
| Without 5 | 0.14, 0.21 | 0.9, 1.1 | |

So 1 to 3 end the collapse. The expectation that 4 and 5 would matter as much was wrong. Without 4, the frames of a batch still share one
send. 5 shortens the repair by about a third in these few runs, and matters more only when something else makes batches long.

| With 4 controllers on 4 cores | 0.3.0 | New |
|---|---|---|
| Stall at a crash, `vireo-databases` at 5,000 ops/s without commits, s | 8.7, 7.8 | 0.17, 0.16 |
| Commits/s of 30 logs, with the pool in RAM | 6,295, 6,341, 5,933 | 6,720, 6,049, 7,569 |
| The same on the shared disk | 5,770, 4,231 | 4,553, 4,015 |
| Commits/s of one log, on that disk | 263, 183 | 264, 189 |
| Blocks that the balancer names under pgbench | Block 0, at twice a controller's share | None |

Commits are no faster with four shards. The runs on the disk vary by more than their difference, so a small loss there is not excluded.

## Tests

`FlushCostTest` counts messages, steps and visited slices with 32 times the slices and 16 times the volumes. `flush_test.cpp` has a script for each
kind of witness, for the index of inherited records, and for a home that restarts at the same epoch. Each fails without its rule.

The first idea for the fault campaign was to flush every volume each second. That leaves the caches nearly clean, which would have weakened
every other check, so it flushes half of them.

Change 5 shifted the timing of the simulator's start-up, and two tests without any flush failed. Both had passed by the luck of their seed.
The worse one showed a limit of the slow node detector: with 250 requests/s per controller, 5% packet loss was drained within 4 s for only 8 of 30 seeds, before any of these changes.
