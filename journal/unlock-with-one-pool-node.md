# With one pool node left, a move stopped writes across slices

**Found by** an independent test of the core, which stopped one of two pool nodes and moved slices under large plain writes.

**Cause.** A new home assumed that the pool may hold every lock, intent and payload that it had inherited. Their deletion then
needed two replicas, and the volume's later records in that slice waited behind it.

**Fix.** No home writes to a base slice with one active replica, except for a shutdown marker. So the pool holds nothing of a write
that began after the last epoch with two, whose end the map records. Its deletions carry a flag, and commit to the caches until
there are two again. The retained replicas' epochs would not do, because a replacement may have come and gone since.

An independent test of staged writes then showed the wait without a move: a pass by age had stored a write's staged blocks just before
the failure. Such a pass now leaves auxiliary blocks to the next one (`SinglePoolNode.WriteAcrossSlicesSurvivesAPassByAge`).

**Still open.** A write that began before the pool node's failure still waits if its slice then moves, or if its blocks were destaged. To delete its blocks on
the remaining replica alone would let the other one bring back the intent, if the first were destroyed.

**Test.** `SinglePoolNode.WriteAcrossSlicesSurvivesAMove`.

**A second cause.** The test failed for some seeds. The remaining replica's confirmation raises the pool epoch a few milliseconds after
the eviction, so a write that began in between counted as older. The bound is now the eviction's version.
