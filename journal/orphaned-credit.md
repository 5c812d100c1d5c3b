# Reserved space that was never released

An independent test of the [space reservations](space-reservations.md) took some slices offline and restarted the other
controllers. Writes to healthy slices then hung, with the pool a quarter full.

A pool shard kept every evicted controller's credit while any slice was offline, and added it again at each restart. It now
keeps only the credit of controllers that were evicted no later than an offline slice last changed.

The credit of the controllers that do hold those slices stays reserved, up to the size of their caches. Above about 80% of the pool
that first stopped all writes. It now counts like stored data: overwrites continue, and only allocations wait.

Tests: `test_orphaned_credit.py` and `SpaceReservation.OverwritesContinueBesideAnOfflineSlice`.
