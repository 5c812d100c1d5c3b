# A reseed cost intact dirty data, or failed beside an empty history

Both were known issues with expected failures.

## A cache that had seen a discarded version

After `etcd reseed --accept-data-loss`, a controller waited until its cache was deleted, even if the discarded version concerned no data. The cache records only its newest version, and not what that changed.

Such a controller now joins if a reseed has skipped that version and all its dirty blocks are older. The map then has their slices and dirty marks.
A discarded version may have evicted the cache, so its admission records a rollback: the loss is declared, and the intact blocks are destaged by version. They replace no later write in the pool.

A cache with dirty blocks of a discarded version still waits. Its volumes' dirty marks or its slices may be missing from the map, so its admission could drop data without a report, and
the newest map may still be found. Setting every dirty mark in the reseed would report that, but would also declare a loss for each idle volume whenever the caches are gone.

Tests: `test_dirty_data_survives_the_loss_of_an_unrelated_map_version`, `test_a_cache_that_a_lost_map_version_evicted_replaces_no_later_write`.

## A node without storage started first

It took the empty etcd for a new cluster's, and `reseed` then refused the two histories. The command now counts a node as unreachable if its history is another one and has never had a volume.

An outdated node that starts first on an older copy of etcd still forks the history. Both sides then have volumes, and either may have taken writes, so the operator chooses.

Neither change costs anything outside a reseed. Test: `test_reseed_succeeds_after_an_empty_node_has_started_first`.
