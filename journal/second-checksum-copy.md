# The correction of a cached block's checksum accepted damaged blocks

Found by a review, when [that correction](flipped-slot-checksum.md) was added. It took any checksum that differed from the computed one in
one bit for the damaged part. So random damage to a block passed with a probability of 33 in 2^32.

A slot header now has the checksum's complement too, in the same cache line. If that confirms the checksum, the block
is the damaged part. A clean block is dropped instead of corrected. The probability is that of the CRC32C again, 1 in 2^32.
A dirty block that 0.4.0 stored has no second copy, and keeps the old rule until it is destaged.

A hash per cached block would lower the probability further, at the cost of a second pass over each block. It was not built.

Test: `BlockIdentityTest.DamageThatChangesOneBitOfTheChecksumIsNotCorrected`.
