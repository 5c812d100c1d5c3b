# Reserved space that was never released

An independent test of the [space reservations](space-reservations.md) took some slices offline and restarted the other
controllers. Writes to healthy slices then hung, with the pool a quarter full.

A pool shard kept every evicted controller's credit while any slice was offline, and added it again at each restart. It now
keeps only the credit of controllers that were evicted no later than an offline slice last changed.

The credit of the controllers that do hold those slices stays reserved, so a pool above about 80% can still stop writes meanwhile.

Test: `test_orphaned_credit.py`.
