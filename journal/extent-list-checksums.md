# A damaged extent list skipped data

Found by an independent test of the controllers. It flipped one bit of an extent list on TCP. `nbdcopy`
then wrote 1 MiB of zeros into a backup, and `WRITE_ZEROES` left old data. Both reported success.

## Cause

The frame's type chose the checksum limit, so every reply to a host was covered only up to byte 128.
That assumed that the rest consists of blocks with their own checksums. Extent lists were added later.

## Fix

Every frame now has a checksum over its whole body. Only `Channel::store_blocks`, through which reads,
writes and mirror records pass their blocks, lowers the limit. A new kind of message is therefore covered
by default. Datagrams and segments already had a checksum per packet. Damage to the first three handshake
frames fails the proof, and a refusal only closes a connection that is not established.

Two related faults were fixed with it:

- A read failed with `EIO` after three replies that were damaged in transit. Now only a block that is
  marked as damaged counts, and any other mismatch is repeated.
- The test damaged every reply with the same contents, so the first version of the fix repeated the
  listing forever. From its third attempt on, a listing covers half of the previous range.

## Cost

A forwarder computes one more CRC32C over each read that it relays, and the host verifies it. Not measured.

## Tests

`DamagedFrame.LongTrimSkipsNoExtentWithData` and `DamagedFrame.ReadIsRepeatedUntilItsReplyArrivesIntact`.
