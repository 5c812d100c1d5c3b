# A high destage threshold stopped writes

**Found by** an independent test of the controller. With `destage_threshold` at 0.8 or more, writes stopped until the destage age.

**Cause.** Homes stop at 80% of the cache, so the threshold was never reached.

**Fix.** A controller uses at most 0.79. Refusing higher values would have kept existing cluster files from loading.

**Cost.** None.

**Test.** `test_writes_continue_with_a_destage_threshold_above_the_write_limit`.
