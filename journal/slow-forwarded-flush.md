# A slow flush through a forwarder never completed

A review of the code suspected it, and a test confirmed it. A host that cannot reach a home replaces a forwarder that does not
answer, after at most 12.8 s. Each attempt of a flush lists the dirty blocks again, so one that always takes longer never completed.

The timeout now doubles with each of the operation's forwarder timeouts, without a maximum. The cost is that a stuck forwarder
can hold a request for about as long as it has already waited.

Test: `FlushTest.SlowFlushThroughAForwarderCompletes`.
