# One destroyed disk counted as a loss

Found in a review of this journal. A new home loads from one pool replica, whose disk is then destroyed. A loss
is declared although the other disks have every acknowledged write.

## Fixed

The digest that clears a sole replica was void once a second replica took writes, but the mark stayed. So
the destruction was a loss even when the returned disk had just been made identical. The mark is now withdrawn
at that moment, if no third replica is listed. It costs nothing. The simulator's checker excuses one destroyed disk only until then.

Test: `PoolRestart.SoleReplicaIsNoLossOnceTheOtherDiskHasCaughtUp`.

## Open

The sole replica may hold an interrupted write. It cannot tell that from an acknowledged one, so a home must
either show it or serve no reads, which one pool node's failure must not cause. If it was shown and its only disk is destroyed,
the other disk would take back what a host has read. Only an error is correct then, so no fix can remove
this case. `Pool.InterruptedWriteThatANewHomeHasShownDoesNotVanishSilently` shows the wrong read.

The loss is needless if no write was interrupted, and the digest shows that only until a replacement takes
writes. Comparing the retained disk before its merge with the replacement would extend that, but each
later load may show another interrupted write and voids the digest again. That was not built.
`PoolRestart.SoleReplicaIsNoLossBesideAReplacement` is expected to fail.
