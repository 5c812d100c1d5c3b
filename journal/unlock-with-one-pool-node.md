# With one pool node left, a move stopped writes across slices

**Found by** an independent test of the core, which stopped one of two pool nodes and moved slices under large plain writes.

**Cause.** A new home assumed that the pool may hold every lock, intent and payload that it had inherited. Their deletion then
needed two replicas, and the volume's later records in that slice waited behind it.

**Fix.** No home writes to a base slice with one active replica, except for a shutdown marker. So the pool holds nothing of a write
that began after the last epoch with two, whose end the map records. Its deletions carry a flag, and commit to the caches until
there are two again. The retained replicas' epochs would not do, because a replacement may have come and gone since.

An independent test of staged writes then showed the wait without a move: a pass by age had stored a write's staged blocks just before
the failure. Such a pass now leaves auxiliary blocks to the next one (`SinglePoolNode.WriteAcrossSlicesSurvivesAPassByAge`).

**Test.** `SinglePoolNode.WriteAcrossSlicesSurvivesAMove`.

**A second cause.** The test failed for some seeds. The remaining replica's confirmation raises the pool epoch a few milliseconds after
the eviction, so a write that began in between counted as older. The bound is now the eviction's version.

## Writes that began before the failure

Those still waited if their slice then changed homes, as when a controller fails with the pool node, or if their blocks had been destaged.
The test above failed for 10 of 400 seeds, in which the home began a write before it had the eviction.

**Rejected.** To delete the blocks on the remaining replica alone would let the other one bring back the intent, if the first were destroyed.
A tombstone in the cache would need a new format, and its own handling in copies, cleaning, markers and the version floor.

**Fix.** The log already has all that. While the replicas cannot be written, a deletion of auxiliary blocks takes effect in the cache and stays
in the log, and later records commit ahead of it. It spares newer blocks at the same address. The test then passed 400 of 400 seeds.

The pool can now return a lock that was released, but only after a loss of caches that affects its volume. An anchor's lock was already
dropped then. Now a part's lock is too, since its coordinator skips a lost part anyway.

**Cost.** A slice with a deferred deletion does not split or merge until a second replica is back.

**Tests.** `SinglePoolNode.WriteAcrossSlicesSurvivesItsDestage` and `DeferredRecord`.
