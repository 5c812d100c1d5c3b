# A long batch counted as a hung shard

An independent test of the core saw five evictions of running pool nodes as silent, after a restart of all nodes on saturated cores.

Restarts of nine nodes on two cores did not repeat it, nor did six more busy processes there. With 14, and a log of the heartbeats, one pool node
was evicted. No round trip exceeded 210 ms, but its replies reported a shard stall of up to 613 ms. A shard counts progress only at its tick, between batches,
and a batch takes many times as long with a small part of a core. The adaptive timeout follows round trips, so it does not cover that.
What the shard did in that time was not traced.

**Fix.** While a shard's tick is late, the control loop reads the CPU clock of its thread. Time in which that advances is no stall, for up to 1.5 s.

**Cost.** A shard in an endless loop is evicted after 2 s instead of 0.5 s. One that is blocked is evicted as before.

**Test.** `BusyShard.LongBatchOnASaturatedCoreEvictsNoNodeButAnEndlessOneDoes`.
It fails without the fix. One real run with two restarts then had no such eviction, which proves little at one per five faults before.
