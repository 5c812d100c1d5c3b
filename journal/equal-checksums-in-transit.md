# Blocks with equal checksums could replace each other in a frame or a cache image

Found by a review of the code after [the same fault in the pool](equal-checksums-in-pool.md).

A block that ends with its own CRC32C is a multiple of the polynomial, up to a constant. So exchanging two such
blocks, or replacing one by an older one, changes neither their checksums nor that of the whole frame.
In the simulator, a read then returned wrong data for each of five frame types and both kinds of datagram.

## Fix

In protocol version 5, a frame whose checksum covers everything uses XXH3 in place of the CRC32C. A frame that leaves its
blocks to the receiver XORs a hash of all blocks into the last block's checksum, and the receiving
messenger removes it. A mismatch then looks like any damaged block, so the retries, the counters and the return from datagrams to TCP are unchanged.
The version is agreed per connection and nothing of it is stored, so it does not wait for `cluster upgrade`.

A cache image is written over an older one, so a lost disk write can keep an old block. Each slot header now gets its
block's hash when the image is saved, in bytes that 0.4.0 ignores.

The running cache has no hash. It is memory, where no write is lost or torn. A slot's tag is cleared before its data changes and
stored after that, and a reader on another thread checks the tag last. So neither a kill nor a race depends on the checksum.

## Options

| Option | Outcome |
|---|---|
| One hash over every whole frame | A host whose application changes a buffer during a write would lose its connection, and not only repeat that write. |
| A hash after the blocks | Prevents sending large frames from the caller's memory. |
| Compare only each sector's last word | Misses a short record with its CRC32C before zeros. |
| A hash for each cached block | One more hash at both copies of each write and at each read, against a fault that memory does not have. Not built. |

## Cost

Each hop of a write, a mirror record or a read reply adds one XXH3 per block at both ends. These are the shares of the nodes' CPU time in
libxxhash, with the pool's hashes and those that replace a CRC32C. They are from 3 s of `perf record` each, with two controllers and two pool
nodes that shared four cores of a busy AMD EPYC VM with the load generator. No run has compared the throughput.

| Load | XXH3 | CRC32C in ISA-L |
|---|---|---|
| 4 KiB, 70% writes | 4.4% | 3.5% |
| 256 KiB writes | 5.5% | 6.1% |
| 256 KiB reads | 2.7% | 5.7% |

Tests: `EqualChecksums` in the simulator, and `BlockIdentityTest.ImageRejectsAnotherBlockWithTheSameChecksum`.
