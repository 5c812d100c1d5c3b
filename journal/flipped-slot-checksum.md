# One flipped bit of a slot's checksum lost an intact block

Found by an independent test of the controllers. It flipped the bit in a running controller's cache
file, killed both controllers and deleted the other cache. The block then returned `EIO`.

A slot's tag covers its address and version, but not its checksum, so neither the scrub nor a start
noticed the damage. The home then took the block itself for damaged.

The scrub now compares the stored checksum with the working copy. After a start, the block's first use
corrects a checksum that differs from the computed one in a single bit. One or two flipped bits of a
block cannot cause that. Verifying at the start was rejected, because it would read the whole cache.

The cost: random damage to a block passes with a probability of 33 in 2^32, instead of 1.

Tests: `CacheMetadata.FlippedChecksumBitInTheOnlyCacheIsCorrected` and
`CacheDamageTest.ScrubRepairsAChecksumAndAZeroedHeader`.
