# A reader's handshake disconnected a slow writer

Found by an independent test of the clients. `nbdinfo` on a read-only host made the server close
another host's connection, which was steadily sending one 32 MiB write.

A read-only connection started a barrier too, and a write that held any barrier for 3 s was revoked.
Read-only connections now take no part in the order of writes, and a slow write is closed only if it
[overlaps a later one](nbd-stalls-add-up.md). The fix has no cost.

Test: the last assertion of `TransmissionTest.StallsOfSeveralClientsDoNotAddUp`.
