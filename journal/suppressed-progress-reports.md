# Other volumes' reports made a busy NBD server look silent

**Found by** an independent model-run test of the NBD fixes.

**Symptom.** With about 60 short connections per second to other volumes, an agent closed its own healthy session during a write of 15 s.
With a paused home, a superseded connection's write succeeded 9.7 s after the newer one's.

**Cause.** A server repeats its progress so that its siblings keep waiting. It skipped that while any report of its session was pending, which on such a host is nearly always.

**Fix.** Only a pending report of the same attachment suppresses the repetition.

**Test.** None in the project yet. It was checked with that test's two scripts, which take about a minute each on real processes.
