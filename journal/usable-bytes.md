# usable_bytes ignored index pages

`test_unequal_disks_store_nine_tenths_of_the_reported_capacity` failed in one CI run, and its load in one of six further runs.

The empty pool reported 1,428 MiB. Nine tenths of that put 667 to 714 MiB on each large node, whose capacity the new index pages had
meanwhile lowered to 707 MiB. 0.2.0 ended at up to 710 MiB too, and passed six of six runs, presumably because it acknowledged more
data beyond the capacity before the pool reported that it was full.

`status` now subtracts the pages that the free space needs at worst: two slots per 33 blocks. An independent test then showed that a pool of
128 MiB still stored 7% less, because each page also enlarges the reserve for checkpoints. That is subtracted too, for as many pages
as the default index cache can have dirty. A node's `capacity_bytes` still falls as pages appear.

**Cost.** With whole extents, a small pool stores about a tenth more than it reports.

**Tests.** The test above now writes extents of 33 blocks, so its nine tenths are again those of what fits.
`test_a_small_pool_stores_its_reported_capacity_with_the_most_index_pages` checks the estimate from both sides.
