# A host could fill a controller's memory with barriers

**Found by** an independent test of access control.

**Symptom.** A host without any grant sent write barriers to its own session, and did not read that
session's connection. The controller's heap grew by 2 GiB in 9 s.

**Cause.** A connection's memory is measured when it has input. The relay appends to another connection,
once per destination, and a message could name one destination 512 times.

**Fix.** The relay ignores repeated destinations, and drops a message for a connection with 128 KiB of
unsent output. That includes connections to other controllers, which also carry heartbeats. Barrier
messages could always be lost, so their requesters repeat them.

**Cost.** None while the receiver reads.

**Test.** `BarriersForAnUnreadConnectionAreNotQueued` in `tests/unit/control/host_flood_test.cpp`.
