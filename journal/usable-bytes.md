# usable_bytes ignored index pages

`test_unequal_disks_store_nine_tenths_of_the_reported_capacity` failed in one CI run, and its load in one of six further runs.

The empty pool reported 1,428 MiB. Nine tenths of that put 667 to 714 MiB on each large node, whose capacity the new index pages had
meanwhile lowered to 707 MiB. 0.2.0 ended at up to 710 MiB too, and passed six of six runs, presumably because it acknowledged more
data beyond the capacity before the pool reported that it was full.

`status` now subtracts the pages that the free space needs at worst: two slots per 33 blocks. The test is unchanged, and writes 5.7% less.
A node's `capacity_bytes` still falls as pages appear. On a small pool the checkpoint's reserve grows too, which is not subtracted.
