# A new NBD connection waited for a sibling's throttled backlog

**Found by** an independent model-run test of the NBD fixes.

**Symptom.** With `--max-iops 20` and 600 outstanding writes of a host, a new connection's first write took 28.6 s. In 0.4.0 it took 0.1 s.

**Cause.** A [barrier](nbd-order-through-the-map.md) awaited throttled writes without a bound.

**Still open.** The order of the writes, a short wait and an even rate exclude each other here, and the wait gives way.

**A failed attempt.** After 1 s, the sibling's throttled requests borrowed their tokens, as after `DISC`. Another independent model-run test then read 3,999 MiB in 10 s
at a limit of 1 MiB/s, by opening a second connection. The debt stalled another host's 4 KiB reads for up to 29 s. That was worse than the wait, and is undone.

| Rejected | Because |
|---|---|
| Count the wait as a stall | The next challenge would close a healthy connection, and its writes would lose their order. |
| Borrow for every new connection | A client could evade the limit by opening connections. |

**Test.** `ConnectionOrderTest.NewConnectionKeepsTheLimitAndWaitsForNoThrottledWrite` asserts the limit, and expects the wait to fail.
