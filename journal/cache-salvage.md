# One damaged field lost the only cache

An independent model-run review killed both controllers, erased one cache, and flipped two bits of one slot header in the other. The controller
exited, and advised deleting the only copy of 16 MiB. One flipped bit at 10 of 23 offsets of the file's header had a similar effect. A zeroed magic string
made the start truncate the file.

The header had no redundancy, and a start could only accept or refuse a whole cache.

| Damage | Now |
|---|---|
| Constant fields of the header, or one word of its history | Restored from a checksummed copy |
| Two bits of a slot header | Corrected by a search |
| More of an entry, two bits of a cell, or a zeroed header block | The entry is dropped, or the header is rebuilt from the stored map. The cache is marked first, and is admitted as an old copy. |

The tag alone cannot confirm a correction of two bits: with about 18,000 candidates and 16.7 million check values, one in a thousand heavier
damages would be miscorrected, and the block's old version would return silently. A slot header therefore also has a 32-bit hash.

A free header has no hash. An independent model-run test zeroed a dirty header's check values, which the first version "corrected" to a free one, and the old block returned.
A header whose kind still matches its complement is now never corrected to a free one.

A dropped entry does not tell which block it was, so only a declared loss is correct for the only copy. After its acceptance, the other blocks are there.
A dropped slice cell, or page of cells, takes the blocks of its slices with it.

The format version is unchanged, so 0.4.0 can run on the file in between, and leaves the copies outdated. It changes the change time at each start,
so a copy with another change time restores nothing. A file gets its copies at the first start of this release, and a slot its hash at its next write.

The cost is three multiplications and one store in a cache line that the write changes anyway. It was not measured.

Tests: `CacheSalvageTest.*`, `CacheHeaderDamage.*` and `test_cache_salvage.py`.
