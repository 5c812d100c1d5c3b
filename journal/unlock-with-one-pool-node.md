# With one pool node left, a move stopped writes across slices

**Found by** an independent test of the core, which stopped one of two pool nodes and moved slices under large plain writes.

**Cause.** A new home assumed that the pool may hold every lock, intent and payload that it had inherited. Their deletion then
needed two replicas, and the volume's later records in that slice waited behind it.

**Fix.** No home writes to a base slice with one active replica, except for a shutdown marker. So the pool holds nothing of a write
that began after the last epoch with two, whose end the map records. Its deletions carry a flag, and commit to the caches until
there are two again. The retained replicas' epochs would not do, because a replacement may have come and gone since.

**Still open.** A write that began before the pool node's failure, and whose slice then moves, still waits. To delete its blocks on
the remaining replica alone would let the other one bring back the intent, if the first were destroyed.

**Test.** `SinglePoolNode.WriteAcrossSlicesSurvivesAMove`.

**A second cause.** The test failed for some seeds. The remaining replica's confirmation raises the pool epoch a few milliseconds after
the eviction, so a write that began in between counted as older. The bound is now the eviction's version.
