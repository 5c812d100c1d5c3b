# A pool slot returned another block with the same checksum

Found by an independent model-run test of the checksums. Its application ended each block with the
CRC32C of the rest, so all blocks had the same CRC32C. After a power failure that tore the last group,
or after a lost disk write, a block read as an old one of another volume. The scrub found nothing.

A slot's header and its data can be in different disk blocks, and only the CRC32C tied them together.
A read that raced the reuse of its segment could combine an old header with new data in the same way.

## Fix

From cluster version 5 on, a slot's header has 48 bits of an XXH3 of the address, the version and the
data. 32 are XORed into the checksum, so the host's CRC32C is still verified from end to end, and 16
take the unused half of the base slice index. A slot says itself whether it has a hash, so no file is rewritten.

For slots without one, a read discards the slot if its segment was allocated meanwhile. A fetch of a
slot that was already dead waits for the group in flight, and reads the header again.

The simulator's hosts now write only sectors that end with their CRC32C, and `bench --equal-checksums` does too.

## Options

| Option | Outcome |
|---|---|
| Seed the CRC32C with the address | The header is current, and a CRC is linear, so the old data still matches. |
| A version stamp in each disk block | Changes the layout of every slot, and misses a torn sector. |
| A hash per group | Detects only a torn last group, and no lost write. |
| XXH3 inlined for baseline x86-64 | 368 ns per block, against 91 ns with AVX2. So the program links libxxhash, which selects the instructions at run time. |

## Cost

One XXH3 per block and replica when it is written, and one when it is read. In a loop on a busy AMD EPYC VM it
took 91 to 103 ns, beside 84 to 128 ns for the CRC32C.

Blocks that were stored before `cluster upgrade` have no hash, because 0.4.0 must still read them.

Tests: `SlotHashTest` in `formats_test`.
