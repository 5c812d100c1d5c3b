# Dirty marks used up the map versions

**Found by** an independent test of the limits.

**Symptom.** 3,000 volumes with one write per minute each took 9.4 map versions per second. There are
2^30, so they would last 3.6 years. The proposer would then have committed a version that every node
refuses.

**Cause.** Marks changed every 100 ms for as long as any volume became idle or busy.

**Fix.** After a burst of 30 versions, marks get one per second, which lasts 34 years. With a
`destage_age` below 30 s they get 30 per `destage_age`, so that an idle volume is still clear in time. The
proposer stops at the last version and reports that as a database error.

Wider versions would remove the limit, but they are part of every write version in the cache and the pool.

**Cost.** Under such a load, the first writes to an idle volume go through to the pool for up to 1 s
instead of 100 ms.

**Tests.** `RarelyWrittenVolumesTakeOneMapVersionPerSecond` in
`tests/unit/control/mark_maintainer_test.cpp`, and `tests/unit/control/map_version_limit_test.cpp`.
