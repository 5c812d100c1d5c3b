# Interim homes: serving without an absent controller

**Problem.** After a power failure, one controller of three did not start, and 85 of 128 slices waited for it. The pool had three replicas and had rebuilt itself,
and the only volume was `write-through`. Nothing shows that an absent machine has lost its cache, so a dirty slice waited for its retained copy. But
`may_be_dirty` belongs to the slice, which all volumes share, while the dirty mark already says which volumes can have data in a cache.

## Options

These were compared by argument.

| Option | Result |
|---|---|
| Declare the loss after a timeout | It discards acknowledged writes if only the controller's process was down, or its link. |
| Declare a loss, and salvage the copy if it returns | A double failure that loses nothing today would need `recover`. Salvage also drops locks and intents. |
| Drop the copy if no volume has a dirty mark | Safe, and the slice gets a mirror again. One `write-back` volume would still stop all others. Built, for that case. |
| A home for the volumes with a clear mark | Built, for the mixed case. |

For a volume with a clear mark, the pool is complete, as after a declared loss. So an interim home is the home of a clean slice that never gets a mirror.
When the controller returns or is removed, the map drops the interim home, and the existing rules for a slice without a home apply.

## Rules

| Rule | Without it | Test in `InterimHome` |
|---|---|---|
| `control.assign_interim_homes` | Clear volumes wait. | `WriteThroughVolumeDoesNotWaitForTheAbsentCopy`, `CopyThatNoVolumeNeedsIsDropped` |
| `map.interim_home_needs_single_copy` | A home and a mirror that are cut off together serve old data. | `TwoAbsentCopiesGetNoInterimHome` |
| `withhold_marked_volumes` | A read returns the pool's old data. | `ReadOfAMarkedVolumeWaitsForTheAbsentCopy` |
| `list_withheld_extents` | A listing omits dirty blocks. | `AllocationQueryDoesNotOmitTheAbsentBlocks` |
| `flush_awaits_absent_copy` | A flush succeeds without them. | `FlushOfAMarkedVolumeWaitsForTheAbsentCopy` |
| `withhold_parts_of_marked_volumes` | A part without its lock counts as written. | `PartOfAMarkedVolumeWaitsForTheAbsentCopy` |
| `skip_withheld_control_blocks` | A lock whose intent is only in the copy is undone. | `LockOfAMarkedVolumeIsNotUndone` |
| `no_floor_from_interim_home` | The pool ignores the returning blocks. | `WritesDoNotRaiseTheFloorAboveTheAbsentBlocks` |
| `no_marker_from_interim_home` | A shutdown discards the copy. | `ShutdownStoresNoMarkerThatDiscardsTheAbsentCopy` |
| `control.barrier_ignores_interim_homes` | A mark is cleared while its data is absent. | `MarkStaysSetWhileTheCopyIsAbsent` |
| `pool.filter_records_after_interim_home` | The copy revives a write that a read has seen as absent. | `ReturningCopyRevivesNoWriteOfAClearVolume` |

A fence counts an interim home's report, because a host that has rebooted waits for the fence of its old sessions. The writes in the absent copy take effect
before any request is served for their blocks, so no host can tell that they followed the fence.

The first script for `skip_withheld_control_blocks` used a FUA write, and passed without the rule. The script that fails has the mark set between the lock and the intent.

## Cost

While a marked volume waits, its slices have no mirror, no mark is set, no snapshot is taken, and their tombstones are not collected. All of that also held while they were offline.

Of 600 seeds with three replicas, 82 had an interim home and 18 dropped a copy. The seeds that lose a machine in a power failure now require that the requests of clear volumes complete.

## What stays

The other waits for an absent machine are in the pool, and need two replicas or a second failure. There a current disk and one that lacks its last write
[look the same](absent-pool-node.md#after-a-crash), so no rule ends them safely.
