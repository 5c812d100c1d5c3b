# A write after a power failure made an idle volume lose data

**Found by** an independent test of data loss.

**Symptom.** One controller started 5 s after the others, and a host wrote meanwhile. A volume that had
been idle and flushed then returned `EIO` until `recover`.

**Cause.** Marks were deferred only while a dirty slice had no home. The map still listed the late
controller's former process as a home, so the mark was set, and the loss of its cache was declared after
that.

**Fix.** The planner sets a mark only once every controller that is up has answered a request sent after
the report of the write. Writes go through to the pool until then.

**Cost.** One round of metrics per batch of marks, and no new mark while a controller is silent but not
yet evicted.

**Tests.** `WriteBetweenAPowerFailureAndTheEvictionsDoesNotMarkTheVolume` in
`tests/simulation/scenarios/dirty_mark_test.cpp`.
