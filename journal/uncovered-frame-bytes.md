# One damaged word in a packet lost a write or closed a queue

Found by an independent model-run test of the transport, which changed packets with nftables.

| Damage | Symptom | Cause | Fix |
|---|---|---|---|
| The inverted checksum of a mirror record's 13th or later block | A flushed write returned `EIO` for good after a move. | The complement marks a damaged block, and the frame's checksum ended after 128 bytes. | It covers all block checksums. 0.4.0 reads the limit from the frame, so it verifies them too. From a home of 0.4.0, a mirror accepts such a mark only when it arrives again. |
| The code of a refusal | The library closed its queue. | Refusals had no checksum. | They have one in protocol version 5. Without one, a revocation counts only if it repeats. |

A review found two more:

| Damage | Cause | Fix |
|---|---|---|
| The header of a large write | A shard decided on it whether to discard the payload, and answered its tag, before any checksum was verified. | The frame's prefix is verified first. A hashed frame has a separate check of its first 128 bytes. |
| A hello or a challenge | It looks like a wrong key. With no other controller up, one made a command or an open fail with `EACCES`. | A denial takes two failed proofs. |

A flag for the mark, in place of the complement, would change records, caches and pool files, and is not needed once the word is covered.
A new frame type for refusals was rejected, because an older peer could not show its reason.

The cost is a CRC32C over up to 1 KiB more per large frame, and one more connection attempt before a wrong key is reported.
A host of 0.4.0 still closes its queue at one damaged refusal, because only its own code could check it.

Tests: `InvertedChecksum.IsNoMarkOfDamage` in the simulator, `DamagedHeaderTest` in `wire_test`, and `DamagedHandshake` in `control_test`.
