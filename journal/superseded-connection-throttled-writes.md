# A superseded connection's throttled writes succeeded

**Found by** an independent model-run test of the NBD fixes.

**Symptom.** On a volume with `--max-iops 20`, 161 writes of a pinned name's older connection succeeded up to 9.3 s after the newer one's write.

**Cause.** Supersession was checked only at a write's submission and at a challenge, not while it waited for tokens. The newer connection
[waited](superseded-connection-still-wrote.md) for a fixed 5 s, although the older one's server was running. A takeover could outlast that too.

**Fix.** At the supersession the server ends the writer, fails its throttled writes with `EPERM`, and no longer awaits its unread input. It repeats its
report until the remaining writes have finished, and the newer connection counts only silence toward the 5 s. Throttled reads continue.

**Rejected.** The repeated report alone: the newer connection would wait for the whole backlog.

**Cost.** The first write waits for as long as an older one waits for the cluster, with one map version per 1.7 s.

**Tests.** `ConnectionOrderTest.SupersessionFailsThrottledWritesAndKeepsThrottledReads`, `SupersededConnectionReportsUntilItsLastWriteHasFinished`
and `SupersededConnectionIsAwaitedWhileItsServerReports`.
