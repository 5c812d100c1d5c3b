# A stalled drain never timed out

An independent test of the operator's tools saw `pool drain` wait for 100 s without moving a replica.

**Cause.** Any copy in the cluster counted as progress, also one between controllers.

**Fix.** Only copies among the nodes of the drained node's role count. The count of remaining copies alone is not
enough, because one large replica can take more than 60 s. Unrelated copies within the role still count, since nodes
report one rate for all slices. The fix has no cost.

**Test.** `test_moves_of_cached_slices_are_no_progress_for_a_pool_drain`.
