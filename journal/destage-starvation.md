# Flushes starved destage by age

**Found by** an independent test of the controller. Forty volumes wrote and flushed on a slow pool. Another
volume stayed dirty for six times `destage_age` with health `ok`, and a power failure lost 236 of its 1,000 writes.

**Cause.** Flushes and other destage shared one count of blocks in flight. Flushes could raise it to 2,560, and
destage by age needed it below 256. The pool had the same flaw: urgent writes overtook waiting destage without a bound.

**Fix.** Flushes have their own count. A slice's pass that is unfinished after a tenth of `destage_age` takes turns
with the flushes. A destage write that has waited in a pool shard for 250 ms becomes urgent. Separate counts alone
would have left destage a tenth of the window, and the last turn in the pool.

**Cost.** On a saturated pool, flushes and write-through share the disks with overdue destage. Not measured.

**Test.** `DestageAge.HoldsWhileOtherVolumesSaturateThePoolWithFlushes`.
