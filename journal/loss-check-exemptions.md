# The promise check excused too much after a loss

**Found by** an independent review of the checks.

**Symptom.** No run could have shown `EIO` outside a lost range, a `recover` that overlooks an attached
host, or a fault of the adaptive failure timeout.

**Cause.** `promise_check` allowed `EIO` anywhere in a volume with a loss, always passed
`--ignore-attached`, and set `failure_timeout`.

**Fix.** Until the acceptance, a request may fail only in a range that `recover` lists as lost, or on the
blocks of a write that starts in one. A connection stays open through each loss, and `recover` must
refuse before the check adds `--ignore-attached`, which it needs to test old connections. The tool uses
the product's default timeout. The two runs in the test suite keep 500 ms.

**Cost.** About 5 s per loss.

**Test.** `test_checker_allows_errors_only_in_lost_ranges_until_the_acceptance` in
`tests/system/test_promises.py`.
