# A returning node forked the map

An independent test of the operator's tools restored etcd from a copy while one machine was off. The running nodes refused
it. `etcd reseed` said to start the missing nodes, whose stored maps were older than the copy, so they committed their admissions.
After 128 more versions etcd had deleted the first deltas, and every node adopted the fork's snapshot. A flushed volume was
gone, and a new volume with its ID returned its data.

There were two causes.

- A snapshot was accepted on its version alone. The map now has a version vector of its last 1,024 proposers, and a
  snapshot must descend from the version that a process has. Remembering a refusal in memory would not outlast a restart.
- A starting node asked only etcd. It now first fetches the map from up to 16 peers, and so refuses the old etcd as they do.

Costs: 15 bytes per delta, and a start waits up to 1 s if no peer is admitted and one is silent. A node whose newer map was
discarded with `--ignore-unreachable` now refuses etcd until its `map` file is deleted.

Raising the map's format to 3 showed that a change's checksum did not cover the format version: one flipped bit made it 2 or 1.
Format 3 covers it.

Tests: `MapLineageTest`, `test_a_returning_node_does_not_fork_a_rolled_back_etcd`, and
`MapStoreTest.RefusesEveryDamagedOrTruncatedUpdate`.

## Controllers with only their caches

A test had once seen a fork after etcd's total loss. With real processes, two controllers with erased data directories and intact caches started before
the pool nodes. They joined version 1 as new nodes, and dropped their dirty data. `reseed` refused the fork, and after the fork was discarded the volume returned `EIO`.

The cache's header has the version of its last admission, so a controller now waits while the map is older than that, and saves its image if it is stopped meanwhile.
Exiting instead would need a restart after the reseed.

A node with no storage at all still starts a history, since nothing tells that from a first start. Once that history had passed a cache's
admission version, its controller joined too. Version 1 is the same for every proposer, so the first change after it sets a random `history_id`, which each
admission stores in the cache. Refusing every cache that the map does not list would need no ID, but would also refuse a removed controller that joins again.

The first test then read old data once in a full run. It erases the controllers' saved maps, and the pool nodes save theirs later, so the reseeded map
predated the writes although it followed the admissions. Comparing the map's version with those of the dirty blocks was not enough: the pool nodes' admissions raised it past them.
So the cache also has the proposer of its newest map version, and with dirty blocks it requires the map to descend from that version. If every copy of
those map versions is gone, the controller waits until the operator deletes its cache.

An independent test then created a write-through volume, wrote it and killed all nodes before the pool nodes had saved that version. With etcd and the controllers' data
directories erased, `reseed` needed no option, and the next new volume got the same ID and returned the lost volume's data. A start had erased the proposer of a clean cache,
and `reseed` counted any cache file as evidence without comparing it. Now a clean cache keeps its proposer, since the pool may have writes of that version, and `reseed` compares the local caches with its map.

After an accepted loss, the new history also reused versions, so a new write lost to an older one with a higher version in the pool.
`reseed --accept-data-loss` now appends 4,096 empty versions and skips volume IDs. Session IDs derive from the version.

Without any cache the loss itself is still undetected. Pool nodes would have to store each version before they accept its writes, which adds a sync to every takeover. That was not tried.
Recording only the proposer of the newest write would spare the dirty data when a lost version concerned none, but a mirror that was evicted in that version would then serve its old copy.

Test: `test_clean_caches_show_that_map_versions_are_lost`, `test_a_controller_refuses_a_map_that_is_older_than_its_dirty_blocks`, `test_controllers_with_only_their_caches_do_not_fork_an_empty_etcd`, and `test_a_controller_with_only_its_cache_does_not_join_another_history`.
