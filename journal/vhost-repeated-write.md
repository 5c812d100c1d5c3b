# A repeated vhost-user write took effect twice

**Found by** the history checker, with 12 violations in 992,000 requests and 40 restarts of the agent. The load generator was then changed to give a repeated write new data,
which [hid the bug](vhost-user.md#a-repeated-write-takes-effect-twice). An independent model-run review showed it again with a Linux guest.

**Symptom.** A guest writes A, and its agent crashes before the reply. Another host reads A and writes B. QEMU reconnects, and reads return A again.

**Cause.** The next agent submitted every unfinished request as a new one, in a new session. The in-flight table had no request ID, and the homes dropped a session's completion records at its close.

**Fix.** The load generator repeats a write unchanged again. The table's file has a receipt per head, the attachment retains the session's completion records, and the next connection
asks the home before it repeats a write ([rules](../docs/protocol.md#repeated-writes)). Four details each decide between a repetition and a lost write:

- A home treats every ID below the watermark as applied, also one that failed or was dropped. So the client stores the outcome before it releases the ID.
- A cancelled write leaves a completion record without data. So the receipt changes before the cancellation is sent.
- An agent of 0.4.0 reuses a head and leaves its old receipt, which may say "applied". The entries cannot show that, because a full queue has no spare value that 0.4.0 both accepts and overwrites.
  It does overwrite the used ring's flags, so one of them validates the receipts.
- After a reconnection to the same process, the old connection's write is still in the client. It keeps the table mapped and stores its outcome, and the new connection waits for that.

**Considered and rejected.**

- Skipping a write whose blocks have a newer version needs no records: the write can be ordered just before the newer one. But a newer write of another sector of the block, or a repair, would then lose it.
- Keeping the old session open and resuming it changes no home. But marks, fences and the order of NBD connections all rely on that close.
- Retaining every session that has a mark needs no new field. But marks merge at the next interruption, so a second crash would lose the first one's records, and NBD's marks would hold cache cells forever.
- Limiting discards to 32 MiB would give each one request ID. But `mkfs` would then start an intent per 32 MiB, where a long trim now skips empty extents.

**Cost.** Five stores to one receipt per write, and one per read. The file has 16 KiB more per queue. A reconnection takes one lookup per write that was in transit, and one more map version.
Bit 13 of the used ring's flags is always set, although virtio defines only bit 0 there. Throughput was not measured.

**Measured.** `symblock bench` ran 30,000 requests per second of up to 16 KiB on one volume of 1 MiB for 40 s, with 46 crashes of the agent, 5 of them together with a controller.
With the agent of 0.4.0 the checker listed 20 violations in 1.2 million requests, and with this one none. At about 2,000 requests of up to 1 MiB per second, it found none with either.

**What remains.** A trim of more than 32 MiB is repeated whole. The table of a guest that started with 0.4.0 is sealed at its old size, and has no receipts.
For NBD and NVMe the case is [undecidable](undecidable-nbd-histories.md#a-write-that-is-repeated).

**Tests.** `tests/system/test_repeated_writes.py`, `WriteLookup.AgreesWithTheBlocksAfterACrashAtAnyStep` with the control `map.retain_sessions`,
`AttachmentTest.RetentionOutlastsMergedMarksUntilItsWritesAreResolved`, five cases of `VhostConnectionTest`, and a test in `previous_release.py`.
