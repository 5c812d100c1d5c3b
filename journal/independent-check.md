# An independent check of the promises

## Problem

The simulator, `bench`, the history checker and the fault campaign were written together with the
code that they test. They can share its assumptions about which faults occur and what counts as a
wrong answer. The check was therefore written from the documents, without reading `tools/history`
or `bench`'s verifier. It reuses only the harness and the campaign's means of injecting faults.
[docs/promises.md](../docs/promises.md) lists the promises, and [docs/testing.md](../docs/testing.md) describes the tool.

## The checker

| Option | Verdict |
|---|---|
| Search for a linearization per block | Not built. It is exponential in the writes without a reply, and says nothing about a write's other blocks. |
| Compare each read with a model, with one writer per block | Not built. It cannot produce races between hosts. |
| Give each write one instant, and propagate what reads prove about it | Chosen. One order covers P2, P3, exactly-once and fences. |

It applies only necessary conditions, so it reports no false violation but can miss one. Zeros do
not name their trim, so a read of zeros that several trims could explain proves nothing. Reads
between the acceptance of a loss and the trim that follows it have weaker rules of their own. `test_promises.py`
plants 23 violations, and runs a model disk with and without dropped sectors.

## Findings

All five were suspected from reading the code against the documents, and then reproduced on real
processes. The random runs found no other. The fixes are e540339, dd6b585, 022fcb8, 5b706eb and 8f6d5f5.

| | Promise | Violation | Why the tests missed it |
|---|---|---|---|
| 1 | P1, P6 | All controllers are killed, and one restarts with an older cache file 4 s before the others. After 2 s it recovered its slices, and the intact copies were dropped. Acknowledged writes read as zeros. | The simulator rolled a cache back only while the other copy was reachable. The campaign restarted a node after copying its cache, so the copy never had a current epoch. |
| 2 | A damaged block fails until it is overwritten | An unaligned write across slices began in a block that was damaged on both disks. It held its lock forever. The overwrite waited, and a restarted agent served nothing. | No test combined the two. |
| 3 | P1, P6 | The fix of 2 stores a block with a wrong checksum. A pool node that restarted took the last group with such a block for torn, and dropped it. After killing every node right after a destage, 128 acknowledged blocks had old data. Without the damaged block, 0 of 8 attempts lost any. | The window is the time until the next superblock, at most 200 ms. |
| 4 | P2 | After a loss in the pool was accepted, reads returned the controllers' clean blocks. The same 1,024 blocks read as zeros once the caches had been emptied. | This tool overwrote a volume right after accepting its loss, so it missed this too. |
| 5 | P6; no error while a copy survives | A block was damaged on one disk, and the other replica's node was down for 3 s. The rebuild stored the block as corrupt, and the intact retained replica was then dropped: `EIO` for good. | The simulator scrubs a damaged disk before the next fault. |

For 5, the rebuild and reads of the block now wait until the node is back or removed. Keeping the
retained replica after a completed rebuild would not delay redundancy, but needs a flag in the map and
a second repair path. The wait delays only the batches with such a block, and the slice's new homes.

Suspicions that did not hold: a pool node that restarts first with an old disk waits for the other
replica, and a retained cache that is older than another one is completed by the pool.

### Starvation under contention

On separate machines, 12 hosts kept hundreds of overlapping writes outstanding on a few blocks around
an extent boundary, while those slices were moved. Such writes run one at a time. The range kept
serving, but single writes waited for up to 198 s, and in seed 9401 a trim of all volumes exceeded the
check's timeout of 120 s. The writes completed once the load ended. By the code, a home serves its waiting
requests in order, but a move makes every host send its own again, so they lose their age. That cause
was one of five: see [request-order.md](request-order.md), which also has the fix.

## Runs

This check ended at 3c81847. No run had a wrong answer. Requests are the successful ones, and fences
include revocations.

### One machine

32 cores, with other work. Each run also ends with three losses, which are not counted as faults.

| Code | Seeds | Faults | Requests | Abandoned | Fences | Moves / splits / merges |
|---|---|---|---|---|---|---|
| 645fbce to 72242a4, `mixed` only | 37 runs | 877 | 4,840,588 | 38,540 | 1,009 | 21,679 / 336 / 156 |
| d8712d5 to shortly before b53a306 | 8101 to 8107 | 403 | 930,896 | 10,659 | 437 | 8,067 / 34 / 3 |
| e2cf063 | 9101 to 9104 | 113 | 361,334 | 6,428 | 163 | 2,584 / 35 / 3 |
| 3c81847, 48 controllers | 9201 | 46 | 128,214 | 908 | 45 | 510 / 14 / 0 |
| 3c81847 | 9202 | 79 | 324,583 | 2,301 | 81 | 1,528 / 28 / 20 |

The runs from 8101 on used all three workloads, 1 to 3 shards, caches of 18 to 96 MiB, failure timeouts
of 100 to 500 ms, and up to 64 queues. Seeds 8105 and 8107 ran builds with one turn per batch and
a budget of 16 KiB per shard, so that a modest load reaches the overload paths. In 9201, 18 of the 36
faults of controllers hit the planner.

```sh
python3 -m promise_check --dir D --seed 9202 --rounds 52 --rate 300 --queues 16
python3 -m promise_check --dir D --seed 9102 --rounds 18 --workload spanning --rate 200 --queues 64 \
  --overlap 4 --cache-size 18M --controllers 5 --failure-timeout 200ms
```

Three runs failed for other reasons than the product:

| Seed | Failure | Cause |
|---|---|---|
| 8101 | A block seemed to change after an accepted loss. | The new rule took a write's blocks for one unit, but a loss may keep any of them. The same history passes the corrected rule. |
| 8104 | `ENOSPC` | Failures and drains left two pool nodes of 400 MiB for 320 MiB of data. The history itself passed. |
| 8106 | An NBD host never finished. | Its handshake waited on a half-open connection, which a separate script reproduced. It now has keepalives, and the seed was repeated. |

P5 was measured from the controllers' counters of host operations, with 5 controllers at 6,000
requests/s: 45% on 128 KiB, 15% on a log, and a Zipf exponent of 1.4. The worst 5 s window from 30 s
after the start, a crash and a rejoin was 1.05 times the mean, at d8712d5 and at e2cf063.

### Separate machines

Six virtual machines in three failure domains each ran a controller and a pool node, and three more
ran 12 hosts: library, agent and a controller's NBD port. They used the tool's recorder and checkers
with all three workloads at once. Each host measured its clock against one reference, and every
interval was widened by the uncertainty, about 2 ms. The driver is not in the repository, because the
faults came from the machines' provider.

| Code | Seed | Faults | Requests | Abandoned | Fences | Result |
|---|---|---|---|---|---|---|
| Shortly before b53a306 | 8401 | 16 | 175,932 | 6,963 | 81 | Passed. |
| c98b449 | 9401 | 16 | 164,154 | 8,776 | 91 | The timeout above, after the last fault. The 98,967 requests before that fault passed, and the rest could not be checked. |
| 3c81847 | 9501 | 10 | 76,830 | 2,966 | 36 | Passed. |
| 0ea8f82 | 12101 | 20 | 113,456 | 5,813 | 66 | Passed. |

Every run had power losses of a domain, silent or with its pool disks erased; two power losses of all
machines, with and without their caches; paused domains; one-way and two-way partitions; and a slow
link. All but 9501 also had packet loss, a paused host, a power loss after `cluster stop`, and one
while the last domain wrote through.

Seed 12101 added four partitions and a pause of the planner's machine, a power loss after SIGTERM to
all controllers and pool nodes, 23 short-lived volumes, and 74 moves of the slices under the overlapping
writes. Up to 437 writes across an extent boundary were outstanding, and the busiest machines used 98% of
their CPU. No scan timed out, but the queues are still slow: 1,431 requests waited for more than 30 s.

| Seed | Longest wait on `pair-through` | Overlapping writes completed meanwhile | Of those, started over 5 s later |
|---|---|---|---|
| 9401 | 167.9 s | 1,479 | 1,420 |
| 12101 | 86.9 s, with three power losses of all storage machines | 428 | 117, none across the boundary |

In the same run, 36 such later requests across the boundary passed one write to `pair`, which waited for
38.2 s during partitions and pauses. The record does not show where it waited.

P5 ran on the same machines at 0ea8f82, in a new cluster of 6 controllers with 2 shards: `hot-reads` at
4,000 requests/s, seed 12102. The ratios were 1.09 after the start, 1.13 after a power loss of the planner's
machine, and 1.07 after its rejoin. The 439,557 requests had no error and no violation.

Not covered: the loss of unsynced writes to the pool's log, because these power losses keep `O_DIRECT`
writes; a full pool; the loss of both pool replicas; node removals; and P5 with the other skews.

## Second check: administration, full pools and P5

This check added what an administrator does during faults: removals, an interrupted `cluster stop`, a
reseed, a full pool, revocations, and volumes that are created, renamed, resized and deleted. NBD hosts
also send block status requests. It ran on one machine, beside other work.

| | Promise | Violation | Found by | Outcome |
|---|---|---|---|---|
| 6 | P6 | Both holders of dirty slices are down, and one returns with an older cache file. `controller remove` of the other needed no flag, and all 1,024 blocks then had old data. | Reading, then real processes | Fixed: a copy that may be rolled back does not count. |
| 7 | Fencing; no loss without consent | A deletion, an unfence or a grant that had timed out could execute after later commands, against a new volume of that name or a newer restriction. | Reading; shown only on the map's transitions | Fixed. |
| 8 | P5 | 16 hot blocks on 6 controllers of 2 shards gave 1.35 after a rejoin. | `promise_check.balance` | [Fixed](load-balancing.md#a-few-hot-blocks-on-controllers-with-several-shards). |
| 9 | P5 | 8 hot blocks on 6 controllers give 1.36. No placement gives less than 1.35. | The same | The exception to P5 was too narrow, and is corrected. |
| 10 | A full pool serves reads | The caches held more dirty data than the pool's reserve, and all controllers restarted. The recovering slices could not destage, and served nothing until a volume was deleted. | Seed 11005 | Not fixed. The documents state it, and the check no longer requires those reads. |
| 11 | The destage age | Each shard has its own cursor, so a slice that moves can miss both. No test checked the age at all. | Reading | Not fixed. The documents state it, and a test covers a slice that stays. |

A fix of 10 must either limit dirty data to the pool's free space, or let a recovering home serve. For
11, a new home could destage at once, which adds a burst to every takeover. Cursors that follow the wall
clock would not. None of these was built.

| Code | Seed | Workload | Faults | Requests | Longest wait |
|---|---|---|---|---|---|
| 2c6af93 | 11002, 11003 | `mixed`, mostly administration | 97 | 253,041 | |
| 2c6af93 | 9401 | `spanning`, 384 requests outstanding on one host | 13 | 117,701 | 102.6 s |
| c61c2f2 | 9401 | The same, with [requests in order of age](request-order.md) | 13 | 114,721 | 20.0 s |
| c61c2f2 | 11006 | `spanning`, 2 shards of 18 MiB | 32 | 147,744 | 21.3 s |
| c61c2f2 | 11007 | `mixed`, 3 shards of 18 MiB | 77 | 224,881 | 14.5 s |
| 76b187e | 11005 | `streaming`, 10 full pools | 38 | 55,651 | 6.4 s |
| 17c203c | 11008 | `mixed`, a failure timeout of 200 ms | 80 | 275,210 | 9.5 s |
| 17c203c | 11009 | `spanning`, restarts from caches of 18 MiB | 20 | 97,989 | 31.2 s |

None had a wrong answer. The waits include the faults. Seed 11004 reported one, wrongly: a trim of 40 MiB
had failed with `ENOSPC` and was applied in part, which is allowed above 32 MiB.

```sh
python3 -m promise_check --dir D --seed 9401 --workload spanning --queues 96 --rate 2000 --rounds 10 \
  --overlap 2 --controllers 6 --kinds controller_crash controller_pause controller_cutoff \
  machine_loss pool_pause controller_packet_loss
```

P5 after the start, a crash and a rejoin: at most 1.04 for `one-volume` and `log-and-hot-spot`, and
1.12 for `hot-reads` with the fix.

## Third check: the final code

The final code is 0ea8f82. These runs used new seeds on one machine, side by side, at load averages of
up to 200 on 32 cores. None had a wrong answer, but two lost data before that commit.

| | Promise | Violation | Found by | Outcome |
|---|---|---|---|---|
| 12 | After SIGTERM to all nodes, no cache is needed | 48 controllers took 4 s to commit their shutdowns, and two of three pool nodes left the map meanwhile. Nothing could be destaged, and the other nodes exited after their timeout. Without the caches, 272 slices were lost. | Seeds 12005 and 13008 | [Fixed](planned-shutdown.md) in 0ea8f82. |

Before the fix, a pool node left early in all 4 such shutdowns of 48 controllers, and 2 of them lost
data. After it, the pool nodes exited together in all 20 of seeds 14008 and 14011.

| Code | Seed | Workload | Faults | Requests | Longest wait |
|---|---|---|---|---|---|
| 485ed1b | 12001 to 12004, 12007 | All three | 226 | 845,166 | 42.0 s |
| 39d4b5c | 13001 to 13005, 13007, 13009, 13011 | All three | 273 | 1,016,271 | 47.8 s |
| 0ea8f82 | 14001 | `mixed`, 4 faults at once, a failure timeout of 200 ms | 74 | 252,002 | 31.1 s |
| 0ea8f82 | 14002 | `mixed`, 3 shards of 18 MiB, 4 pool nodes of 2 shards | 77 | 234,518 | 10.8 s |
| 0ea8f82 | 14003 | `spanning`, 64 queues, 2 shards of 18 MiB | 36 | 130,857 | 53.1 s |
| 0ea8f82 | 14004 | `streaming` | 31 | 110,698 | 12.8 s |
| 0ea8f82 | 14005 | `mixed`, 48 controllers, no network faults | 16 | 95,611 | 23.6 s |
| 0ea8f82 | 14008 | `mixed`, 48 controllers and 3 pool nodes, SIGTERM to all | 10 | 135,939 | 15.0 s |
| 0ea8f82 | 14011 | The same with 2 pool nodes | 10 | 152,785 | 15.9 s |
| 0ea8f82 | 14009 | `mixed`, shutdowns that overlap crashes and pauses | 34 | 94,185 | 13.3 s |

The table omits the two failed runs, whose histories were not checked.

```sh
python3 -m promise_check --dir D --seed 14001 --rounds 45 --rate 200 --overlap 4 --queues 8 \
  --controllers 5 --failure-timeout 200ms --pool-capacity 400M
python3 -m promise_check --dir D --seed 14008 --controllers 48 --rounds 10 --rate 150 --overlap 1 \
  --cache-size 36M --slices 256 --pool-capacity 400M --kinds all_storage_nodes_shutdown
```

P5 at 0ea8f82, as the busiest controller's load over the mean:

| Skew | Seed | Start | Crash | Rejoin |
|---|---|---|---|---|
| `hot-reads` | 14006 | 1.08 | 1.12 | 1.07 |
| `one-volume` | 14010 | 1.08 | 1.03 | 1.03 |
| `log-and-hot-spot` | 14012 | 1.01 | 1.03 | 1.03 |

The worst of the four runs on the two earlier commits was 1.15, with `hot-reads`.

## Fourth check: mirror links over UDP

Two runs of `promise_check` from 0eccebd, with a fixed failure timeout of 500 ms, found no violation.

| Seed | Workload | Faults | Requests | Longest wait |
|---|---|---|---|---|
| 15001 | `mixed`, 5 controllers, up to 4 faults at once | 43 | 149,055 | 9.3 s |
| 15002 | `spanning`, 2 shards, mostly datagram faults and full pools | 29 | 148,422 | 9.3 s |

This check is incomplete. It did not cover combined requests, adaptive failure timeouts, drains of slow
nodes, P5, the `streaming` workload, the fault campaign, the PostgreSQL check, or later commits.

## Fifth check: the paged index, copy threads and four partners

These runs used the release build of 0f85e4b, side by side on one machine, at load averages of up to 111
on 32 cores. No checked history had a violation. A *small index* is an `index_cache_size` of 64 KiB. The tools
have no option for that, nor has `promise_check` for the adaptive failure timeout, so a wrapper set both.

| Tool | Seed | Configuration | Faults | Requests | Longest wait |
|---|---|---|---|---|---|
| `promise_check` | 17003 | `spanning`, 5 controllers of 2 shards | 103 | 223,135 | 23.1 s |
| | 17004 | `streaming`, small index | 105 | 187,866 | 8.6 s |
| | 17005 | `mixed`, small index, mostly damaged blocks and restarts | 24 | 154,840 | 7.1 s |
| | 17011 to 17014 | All three, small index, adaptive timeout, a destage age of 30 s | 16 | 197,336 | 5.9 s |
| | 17002 | `mixed`, 6 controllers of 2 shards, 4 faults at once, small index, adaptive timeout | 96 | 333,456 | 8.9 s |
| | 17008 | `mixed`, 24 controllers, small index, crashes and shutdowns | 17 | 73,160 | 10.7 s |
| | 17009 | `mixed`, full pools of 2 shards, small index, adaptive timeout | 12 | 100,824 | 5.7 s |
| `fault_campaign` | 17006 | Each kind once, moves, flushes, small index | 34 | 2,048,833 | 10.1 s |
| | 17007 | Overlapping faults, moves, 6 controllers | 69 | 4,743,633 | 10.0 s |

| Promise | Evidence |
|---|---|
| P1 to P3, P6, retries, fences, moves, shutdowns, removals, no error while a copy survives | The histories above. `promise_check` injected each of its 70 kinds of fault, including damaged caches and datagram faults. |
| P4, P7, idle volumes survive a loss of caches | Each completed `promise_check` run ended with three losses. One of them destroyed every cache. |
| P7 | `postgres_check`, seed 17001: 20 losses of every cache, 11 of them with a crash of the pool, and 20 of two caches. All 43,022 commits survived, and `e2fsck`, `pg_amcheck` and `pg_checksums` found nothing. |
| P5 | Seeds 17021 to 17023. The worst ratio after the start, a crash and a rejoin was 1.15 for `hot-reads`, 1.05 for `one-volume` and 1.04 for `log-and-hot-spot`. |

The first run of seed 17002 timed out because of a bug in the check, and its history was not checked. One
round filled the pool, and then prepared `pool_old_disk`, which waits for health `ok`. A full pool is
`degraded`. Since 54162c8 the check fills the pool last. Seed 17009 and the second run of 17002 had that
fix, the latter with 50 rounds instead of 70 for lack of time.

Not covered: separate machines; power losses, so no run shows that a single durable write reaches the disk
before its reply; failed `fsync` calls, stalled disks, damaged index pages and damaged messages; saturation; the bound on
the destage age; the upgrade from 0.1.0; and later commits.

## Changes to existing fault tests

| Commit | Change | Verdict |
|---|---|---|
| eb77ede | Scripted scenarios run 3 seeds instead of 4. | Weaker, but all 109 passed with 4. |
| eb77ede | A scenario ends without requiring health `ok`; a hang counts as the failure of a disabled rule; a reset drops all of a held stream. | Weaker. c64f5eb restores all three. |
| e68696a | The PostgreSQL test drains a controller, because the balancer left a restarted one empty. | Weaker: it avoided a P5 bug. The balancer was fixed and the change reverted. |
| 137a3b9 | The simulator allows a declared loss after one destroyed disk, if a new home had used it alone. | It follows a new rule, which turns old data into an error. |
| 9c2bce3 | `HomeOnAnOldMapCannotWriteBehindARebuild` repeats a read once after `kStale`. | As strict. The refusal of the write and the block's version are still asserted. |
| 97b022e | `CompletesBeforeTheCloseOfItsSessionReturns` writes after an early close, instead of asserting that there is none. | It fails without `control.close_barrier`, and c64f5eb restores the assertion. |
| 73f3144, a3052a4, fd3da5c, 4a8c980 | A shutdown message, an unmount retry, a new flag, and helper functions. | As strict. |
| a3dcd04 | `client.forwarder_timeout` leaves the branches that random seeds must reach. | As strict. A script now waits for that branch. |
| ee46147 | The same test runs its 2,000 seeds in batches. | As strict. The seeds, the branches and the early exit are the same. |
| e8ebbd0 | The simulator reseeds etcd directly, as the command does. | As strict. The removed operation had no other caller. |
| a273e5d | The simulator's checker allows `EIO` in blocks that a script has damaged on every disk. | As strict. Random seeds mark none, and the script asserts each block's result. |
| 6cd0475 | The test of two lost caches names its volume to `recover`. | As strict. Without a name the list now has only 4 ranges. |
| 76a28af, 6b80717, 9d4bdcf, 959b54c, 2d5b97c | Scripts and options move into shared functions. | As strict. |
| 3c81847 | A third of the random seeds forward slice reports to the planner. | As strict. Their draws are the same, and the other seeds keep the direct path. |
| 7f53bbc | Three reactor tests are deleted with the features that only they used. | No fault test. |
| 523185f | `LateReplyToAMissIsNotCached` uses an older, delayed trim, since a younger one now waits. | As strict. It also requires that the trim passes the read. |
| 17c203c | The two `SliceChange.TrimWithMoreLocks*` scripts no longer merge slices. | Stricter: the trim must complete without merges. |
| 6bec439 | Single faults require progress in two failure domains that have at least 4 pool nodes. | Stricter. Each domain then has two, so any one may fail. Other seeds keep their draws. |
| 6bec439 | A removal without `accept_data_loss` may not declare a loss. | Stricter. When every removal bypassed the guard, 2 of 400 seeds failed, and the old checker passes both. |
| 485ed1b | The promise check reads a full pool whenever its reserve exceeds the caches. | Stricter. Seeds 12007 and 13007 made that read in 7 rounds that had crashed two or all controllers. |
| 39d4b5c | `fault.corrupt_disk` allows `EIO` in the blocks in flight when a controller and a pool node crash. | Weaker than its cause requires: seed 358648 exempted 264 of 1,062 written blocks for one failed request. |
| 0ea8f82 | That exemption covers only blocks that were corrupted. | Justified, since no copy of the acknowledged data is left. Random seeds still fail without `pool.await_intact_copy`. |

PostgreSQL then went through three power losses of five separate machines, on the same build. After each `recover`, none
of the 5,540 confirmed commits was missing, and `pg_amcheck` and `e2fsck` were clean. Those machines' disks keep `O_DIRECT`
writes at a power loss, so the run does not show that `RWF_DSYNC` flushes a disk's volatile cache.
