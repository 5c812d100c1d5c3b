# A repeated `recover` returned while old handles could still write

Found by reading the code, in an independent model-run test of the fixes for partitions. `recover` [waits for every home](old-handles.md) before and after its commit.
If a partition began between the two, the command timed out with the loss accepted. A repetition found nothing to accept, sent no request and succeeded,
although a cut-off pair had not adopted the recovery.

If no selected volume has a loss but one has a `recovery_version`, the command now sends a request without volumes, which waits in the same way.

The cost: such a repetition adds an audit entry, and times out while a slice is offline. The test is `test_repeated_recover_also_waits_for_every_home`.
