# A busy host's agent closed its own sessions

**Found by** an independent model-run test of the NBD fixes.

**Symptom.** 128 clients connected, wrote and disconnected at an agent with 64 threads. It closed one thread's session as unresponsive, with idle
connections to another volume. 0.4.0 did not.

**Cause.** [Reports](nbd-order-through-the-map.md) and closes count toward a host's 20 changes per second. Its sessions competed for those, and one
could lose for 5 s, which its siblings took for silence.

**Fix.** A controller admits an update of any session that has had none for 1 s, and charges it to the host's rate. A newer report replaces an unsent one,
so reports form no queue in front of a close.

| Rejected | Because |
|---|---|
| A separate rate for reports | Sessions would compete for that one, and a close or an open can precede the report. |
| No silence while the waiting server is refused | The silent one may be another host's, or use another controller. |
| No close within one process | An administrator's connection, or a second agent, would still close the session. |

**Cost.** A host with more than 20 sessions can make one change per session and second, at most 256. First writes still wait for one round of reports
per held sibling: under that load up to 36 s with 64 threads, and 5.4 s with 16 threads and three controllers.

**Test.** `HostRequestFilterTest.BusySessionStarvesNoOtherSessionsUpdates`.
