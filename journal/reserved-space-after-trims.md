# Trims took the space of acknowledged writes

**Found by** an independent model-run test of admission and pool space.

**Symptom.** A pool at 90% of its capacity had 17 scattered blocks per MiB and a snapshot. Trimming those blocks took its use from 167 to 230 of 189 MiB.
The flush of another volume's acknowledged writes then failed with `ENOSPC`, and they stayed in the caches.

**Cause.** A trim of a volume that is no clone reserves nothing, but [its index counts as live data](trim-index-space.md). The pool applied that count to blocks that their homes had already reserved.

**Fix.** A complete replica also stores a home's new blocks if they fit without the trim index, and the log has its headroom of free slots. While collection can still restore that headroom, the home retries.
New reservations still count the index, so the excess is at most what was reserved before the trims.

**Considered, not built.** Ignoring the index without checking the log could stop every write of the shard, which is worse than a failed flush.
Charging the first history page gradually, and counting a round of trims at each snapshot, would prevent the jump, but lower the capacity for sparse data.

**What remains.** The use still jumps. If the pages really take the log's headroom, the flush fails as before. No test has reached that state.

**Cost.** None below the limits.

**Test.** `PoolAdmission.AcknowledgedWritesKeepTheirSpaceAfterTrimsOfSparseData`.
