# A pool read failed as a whole, and was repeated on the same replica

Independent tests of the pool and the controller found both.

A block was damaged on both disks, and then overwritten. Until its destage, reads across it failed, because the home fetched the
whole range and the pool answered only `kCorrupt`. That reply now has the blocks, and a request fails only if it uses a damaged one.

Each of two nodes had an extent without an intact index page. Reads waited forever, because each attempt went to the least busy
replica, which was the failing one. After a failure, a read's attempts now alternate between the replicas. Writes to such an extent
still wait for its node's eviction.

Tests: `DamagedBlock.RequestsAcrossItSucceedIfTheyDoNotNeedItsStoredVersion` and `ReadUsesTheOtherReplicaAfterAFailure`.
