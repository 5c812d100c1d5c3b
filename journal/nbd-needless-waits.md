# The order of NBD writes delayed or dropped unrelated ones

Found by independent tests of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| Waiting writes to a sibling's blocks held back a whole TCP connection. | They had used all probes, and every write queued behind the check. | Only the writes that need a check wait for it. |
| A connection was closed during a controller's pause. | Its wait for a barrier counted as its client's stall. | After that wait the client has 100 ms for each piece of its input, and 3 s in all. With 100 ms in all, a second test's 16 MiB at 1 Gbit/s still failed. |
| `DISC` dropped an 8 MiB write after 3 s. | The write awaited `DISC`, which was behind a request that awaited the write's memory. | After the end of the input, only the server's and the host's memory limits apply. |

Each stalled client now adds 100 ms to a new connection's wait. A write to a sibling's blocks still waits while its connection has no
probe left, because only a reply permits more.

Tried and undone: a waiting FUA write holds back all writes of a new connection, so that connection waited only until its siblings'
writes were submitted. An independent test then saw a closed connection's write take effect after the new connection's write of another
block, which a recovering guest does not expect. A server cannot tell a live sibling from an abandoned one, so the order wins
(`NewConnectionWritesOnlyAfterAnOlderWriteOfAnotherBlock`), and `test_waiting_fua_write_delays_no_plain_write_of_a_new_connection` is expected to fail.

Also open: a connection announces one batch at a time. If a write waits for a sibling's write of the same block, so do the connection's later
writes. Several batches would each need a sequence of their own in every relay and sibling, and a batch would still wait as a whole.
`WriteThatAwaitsASiblingsWriteDelaysNoOtherWrite` is expected to fail.

Tests: `WriteGateTest` and `test_disconnection_completes_checked_writes_that_fill_the_connections_memory`.

An independent test of the 100 ms per piece found that clients which keep sending slowly add 3 s each: five delayed a new connection by 14.6 s.
That is open, because it only costs time, whereas the earlier rule closed healthy connections. `TransmissionTest.WaitsForSeveralSlowClientsDoNotAddUp` is expected to fail.
