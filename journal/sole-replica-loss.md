# One destroyed disk counted as a loss

Found in a review of this journal. A new home loads from one pool replica, whose disk is then destroyed. A loss
is declared although the other disks have every acknowledged write.

## Fixed

The digest that clears a sole replica was void once a second replica took writes, but the mark stayed. So
the destruction was a loss even when the returned disk had just been made identical. The mark is now withdrawn
at that moment, if no third replica is listed. It costs nothing. The simulator's checker excuses one destroyed disk only until then.

A replacement voided the digest too. It now stays, and the retained disk compares its own before it merges the
replacement's writes. Later loads wait for the replacement's copy, so they show nothing that it lacks.

A replacement without space marked the base slice with no digest at all, which is the normal start of a full pool without one
machine. The sole replica now reports its digest before the first such load, and voids it before a load that finds another one.
That costs one more map change per load.

Tests: `ReplicaPlacement.DestroyedDiskIsNoLossAfterALoadWithoutTheReplacement`, `PoolRestart.SoleReplicaIsNoLossOnceTheOtherDiskHasCaughtUp`, `SoleReplicaIsNoLossBesideAReplacement`
and `ShownWriteDoesNotVanishSilentlyBesideAReplacement`.

## Open

The sole replica may hold an interrupted write. It cannot tell that from an acknowledged one, so a home must
either show it or serve no reads, which one pool node's failure must not cause. If it was shown and its only disk is destroyed,
the other disk would take back what a host has read. Only an error is correct then, so no fix can remove
this case. `Pool.InterruptedWriteThatANewHomeHasShownDoesNotVanishSilently` shows the wrong read.

The simulator's checker therefore keeps its exemption for a marked base slice.

The loss is needless if no write was interrupted. No digest shows that once the replacement has failed or was
reassigned, or had no space for a load that followed writes: the sole replica then has newer writes than the retained disk.
A digest for each extent, stored on the replacement, would. That was not built, and
`ReplicaPlacement.DestroyedDiskIsNoLossAfterWritesAndASecondLoad` is expected to fail.

## Overlapping pool faults

Four earlier runs of overlapping pool faults had ended in losses that nobody had examined, and their files were not available. Two new runs
of 4 minutes with real processes had 185 faults, up to four at once and with at most one destroyed or old disk among those. They declared
no loss. The simulator fails any loss with fewer than two destroyed disks, except after a sole replica's mark or damage, so the
open case above is the only known cause.
