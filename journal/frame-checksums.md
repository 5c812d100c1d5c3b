# Frame checksums

## Problem

Blocks had a CRC32C from the host to the disk, but nothing covered the fields that say where a block
belongs. TCP's checksum has 16 bits, and does not cover damage inside a device that computes it again.

The `DamagedFrame` scenarios flip one bit with verification disabled. Each breaks a promise:

| Flipped field | Effect |
|---|---|
| `offset` of a write request | The write is acknowledged, and is applied to another block. |
| `first_block` of a mirror record | The mirror stores it at another block, which a takeover exposes. |
| `first_block` of a pool write, to both replicas | The same, once the caches are empty. |

## Options

The costs are for storing and verifying one frame's checksums, from a loop over one buffer with ISA-L
on an AMD EPYC VM that was busy with builds. No run of the cluster has isolated them.

| Option | Cost | Outcome |
|---|---|---|
| Seed each block's checksum with its address | Not built | Covers neither versions, sessions nor control messages, and changes both stored formats. |
| One CRC over each whole frame | 213 ns with a 4 KiB block | Used off the request path. Pool replies and slice copies then need no check of their own for damage in transit. |
| The same over the first 128 bytes | 76 ns with a block, 53 ns for a reply | Used for hosts' requests and replies and for mirror records, whose blocks the receiver verifies anyway. |

A write has at most five frames: request, record, barrier, acknowledgement and reply. That adds up to
0.31 µs over three processes, of which 0.25 µs is on the controllers: 0.9% of the 28 µs of server CPU
time that an operation takes. Batches share the barrier and the acknowledgement.

## Details

- The header has its own CRC. With only one, a `body_size` that grew would make the receiver wait for
  bytes that never come, and the link would time out without being counted.
- Callers fill a body after `append_frame` returns. So the channel computes the checksums at its next
  frame, or when the connection is about to send, and no caller had to change.
- The frame states its own limit, so the receiver needs no table of message types.
- A mismatch closes the connection. Every protocol already recovers from that.
