# Connections from before `cluster upgrade` were not awaited

**Found by** an independent model-run test of the NBD fixes.

**Symptom.** In a quiet cluster, a write in a paused agent's socket replaced a later, flushed one, although the cluster had had version 5 for 10 s.

**Cause.** A connection from before version 5 is [awaited](nbd-order-through-the-map.md) after its first report. A server looked for due reports only when
attachments or sessions changed.

**Fix.** It also looks when the cluster version changes. A gap remains until the server has that map, about 1 s for an idle agent. Awaiting unreported
connections would close the sessions of 0.4.0's agents, which never report.

**Cost.** One update per session with writable connections, at the upgrade.

**Test.** `ConnectionOrderUpgradeTest.ConnectionFromBeforeTheUpgradeIsAwaited`.
