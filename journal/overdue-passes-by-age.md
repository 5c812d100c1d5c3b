# Sustained writes to a slow pool exceeded the destage age

**Found by** an independent model-run test of admission and pool space. With 2 MB/s per pool node and 64 sequential writes in flight, a power failure lost writes that were up to 39 s old.

**Cause.** [The dirty limit](admission-by-pool-rate.md) held, but nothing ordered the passes. Overdue passes took turns in the small flush window, and younger passes had the larger limit of other destage.
In the simulator, the oldest pass got a fifth of its pool shard's rate.

**Fix.** The overdue pass with the oldest data gets each turn in a full flush window. With a backlog, it also goes first in the limit of other destage, and may exceed the limit of its other replicas once over.

The table has the highest bound on a slice's age, as `status` computes it, in seconds. Each of 8 simulations wrote for 110 s to disks of 1 or 2 MiB/s, with an age of 30 s.

| Order | 256 or 1,024 slices | 32 slices |
|---|---|---|
| None | 48 to over 60 | Over 60 |
| By the oldest data (built) | 26 to 30.4 | 33 to 45 |
| The same, and passes are overdue at once | 26 to 29 | 29 to 37 |
| The same, and they start 4 s earlier | 25 to 29 | 31 to 37 |

The last two change when every pass of a loaded pool runs, and do not fix the case of few slices.
An order in the flush window alone still failed the test. So did an order by the slices' deadlines in most simulations, because a slice that was recently clean can have an early deadline and only new data.

**What remains.** A pass of a slice that holds much of the dirty limit can take more than half of the age, and two in a row exceed it.

**Cost.** Each overdue batch that has waited for a full flush window searches the waiting passes. Requests do no new work.

**Tests.** `SlowPool.DestagesSustainedSequentialWritesWithinTheAge`, and the expected failure `DestagesSustainedWritesToFewSlicesWithinTheAge`.
