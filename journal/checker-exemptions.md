# The checkers excused more than the promises do

An independent review compared the checkers with the promises. Several exemptions had been added after a failing run.

| Checker | It excused | Now |
|---|---|---|
| `tools/history` | Any partial write that overlaps an accepted loss | A read of the write proves its effect on each sector that had no loss until then. |
| `promise_check` | Old data anywhere in a volume with an accepted loss, even in place of acknowledged writes | Only in the ranges that `recover` listed. Its test uses the default failure timeout. |
| `fault_campaign --overlap` | Every I/O error | None, since a round destroys at most one copy. |
| Random seeds | Evicted or drained healthy nodes, and most stalls during a single fault | Three new seed ranges, listed in `docs/testing.md`. Lower seeds keep their faults. |
| Scripts | Three races, by waiting until each was over | `recovery_race_test.cpp` runs them. None broke a promise. |

The old seeds cannot forbid evictions, because their background noise delays messages and etcd on purpose.

## What the new seeds found

- **Pool nodes of unequal capacity evicted each other,** in 4 of the first 40 seeds with a prefilled pool. The larger node's
  confirmations of overwrites had slot numbers that the smaller one rejected. Fixed: they now have none.
- **After staggered signals, slices wait for the pool node that exited last,** in 7 of 820 seeds. Open:
  `RecoveryRace.ReadsWorkWithoutThePoolNodeThatShutDownLast` is expected to fail. Until it passes, the seeds omit a machine only
  after simultaneous signals or `cluster stop`.
- **Healthy controllers were drained,** in 4 of 2,500 seeds. The three that logged a reason named retransmissions. Open.
- **Redundancy did not return with a prefilled pool,** in 3 of 1,000 seeds: a replica stayed syncing although all nodes were up.
  Those clusters had 4 or 8 base slices. Open. `simulate` reports it, and `ReplicaSize.LargeReplicaIsRebuiltOnAShardThatHasSpace` is expected to fail.
- **A home lost power 3 ms before all nodes got SIGTERM.** The other controllers left the map first, so it was never evicted, and
  its mirror could not destage. A real controller then saves a cache image. The seeds model that by keeping caches in this case only.
  At first they kept all of them, which a review found too wide. A cache now survives only if `may_need_cache` held at its
  controller's exit, and it has a dirty slice of the crashed one. 1,200 shutdown seeds pass with that.

## Expected failures that hid other failures

A review found that `CopyThatExceedsThePoolServesNoReplacedBlock` threw at its first waiting read, and so never checked a block.
It now adds pool nodes, checks the history, and reports the wait last. Two system tests accepted any error as their
known issue, and now require the old data or the timeout.

Snapshots had widened two excuses for `ENOSPC`. Any snapshot of any volume, even a deleted one, made every earlier block count as unallocated, and any partial trim beside a snapshot passed.
Now a block counts only if its newest write may be in a snapshot that its own volume had during the request, and a trim only for its edge blocks. In a full file system, every FUA trim passed,
and now only one that may have been a repetition.

## What is still excused

`docs/testing.md` has the whole list.

- The end of a machine's isolation may evict the healthy end of one of its links, as any broken link may (1 of 820 seeds).
- A full file system may refuse overwrites and flushes.
- `promise_check` passes `--ignore-attached`, because its hosts stay attached on purpose. It first requires the refusal without that flag.
