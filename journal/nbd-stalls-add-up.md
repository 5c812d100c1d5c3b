# The stalls of several NBD clients added up

Found by an independent test of the clients. Four connections each stopped in the middle of a write,
and a fifth connection's write took 12 s instead of 3.

Each connection waited for its predecessors, and its own 3 s began only afterward. That wait now
counts as well, in elapsed time instead of timer ticks. This alone would close healthy connections
that wait behind a slow pool. So the timeout no longer revokes their input: it marks it as overtaken,
and the connection closes only if such a write overlaps one that a sibling has
[announced](nbd-abandoned-writes.md). The fix has no further cost.

Test: `TransmissionTest.StallsOfSeveralClientsDoNotAddUp`.
