# A fence per volume after an agent's restart

[NBD writers](nbd-writers.md) removed these fences in 0.4.0. The rest describes 0.3.0.

**Found by** an independent test of the clients. After the restart of an agent with 1,000 attached volumes, the longest first write took
23 to 24 s, in 4 of 4 restarts. It took 0.2 s if the clients had disconnected before. No data is lost.

**Cause.** `BarrierRequester` sends one `kCloseSessions` per volume that a closed session had attached. Each counts against the host's
limit of 20 session changes per second, after a burst of 512. `fence_predecessors` has already fenced the host's own sessions, but
its result is used only for `kPredecessorId`.

**Attempt.** Counting every older closed session as fenced by that request reduced the longest write to 0.1 s. It was not kept, because it is unsafe:
the request covers neither an administrator's sessions nor those that closed after it, so a delayed write could overwrite a newer one.
A correct version needs the request's map and each closed session's host. There was no time to test one under faults, and the bug only costs time.

**Test.** `tests/system/test_agent_restart_fences.py` is an expected failure. A restart with 64 volumes takes about 195 map versions, and took 132 with
the attempt, with which the test passes.
