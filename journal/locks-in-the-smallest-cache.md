# Locks filled a cache that was much smaller than the others

This was a known and unchecked limit of [writes across slices](writes-across-slices.md). In the
simulator, a cache of 256 KiB had a copy of every slice, beside two of 128 MiB. None of 400 concurrent
trims of 32 MiB completed, because each needed space for more locks before it could release any.

A shard limited its intents by its own cache, although their locks are stored in others. The map now has
each controller's shard capacity, and every shard also keeps to its share of a quarter of the smallest
cache.

The cost is fewer concurrent writes across slices where the caches are very unequal, or where the
cluster has more than 25 controller shards. With 128 shards of 1 GiB, each has about 400 intents instead of 2,000.

Test: `HeldResources.LocksOfManyTrimsDoNotFillTheSmallestCache`.
