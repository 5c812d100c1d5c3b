# A new NBD connection waited for a sibling's throttled backlog

**Found by** an independent model-run test of the NBD fixes.

**Symptom.** With `--max-iops 20` and 600 outstanding writes of a host, a new connection's first write took 28.6 s. In 0.4.0 it took 0.1 s.

**Cause.** A [barrier](nbd-order-through-the-map.md) awaited throttled writes without a bound.

**Fix.** After 1 s, the sibling's throttled requests borrow their tokens, as after `DISC`, and the session's later requests repay them.
The order of the writes, a short wait and an even rate exclude each other here, and the rate gives way.

| Rejected | Because |
|---|---|
| Count the wait as a stall | The next challenge would close a healthy connection, and its writes would lose their order. |
| Borrow for every new connection | A client could evade the limit by opening connections. |

**Cost.** The volume exceeds its limit by that backlog, until the debt is repaid. A connection that opens meanwhile still waits for the repayment, if the sibling
has sent more writes. `NewConnectionWaitsForNoThrottledWriteDuringADebt` is expected to fail.

**Test.** `ConnectionOrderTest.ThrottledWritesOfASiblingBorrowTheirTokens`.
