# Health stayed ok while reads of a damaged cached block failed

An independent test of the core damaged a dirty block in both caches. Each read returned `EIO`, and `status` showed no failure.

The home answered with success and the block's inverted checksum, and the host failed the read. The home now fails it, which
counts it like a read of a damaged block in the pool.

Test: `DamagedBlock.FailedReadFromTheCacheIsCounted`.
