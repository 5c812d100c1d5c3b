# One host's slow NBD writes stopped other hosts

Found by an independent test of access control. A host began 16 writes of 32 MiB on a controller's
port, and sent a byte of each every 5 s. Another host's 1 MiB read then never completed.

The hosts of a thread shared one memory limit, of which each new volume could take a further request.
Any byte also restarted the timeout that closes stalled connections.

Each host now has its own budget, with the same rules and a quarter of the size, so it holds at most
half of the thread's limit. The timeout runs until a write has arrived whole. The cost is that a host
has less in flight on one thread, and that while memory is short a 32 MiB write needs 1.1 MB/s.

Tests: `test_unfinished_writes_of_one_host_leave_memory_for_another` and
`TransmissionTest.SingleBytesDoNotExtendTheStallTimeout`.
