# Three protections ended early

**Found by** a review, and the first two reproduced by an independent model-run test.

| Symptom | Cause | Fix |
|---|---|---|
| A volume that was deleted through a controller whose clock was two days behind was purged after 10 minutes. | One controller stored its wall time, and the planner compared it with its own. | Nodes report their clocks, and the planner purges by their median. Each controller that sees a deletion with a time more than 10 minutes old replaces it with the median. |
| A schedule expired a snapshot that a library program was reading. A replica's retention did the same. | Expiry looked only at the map, which has no library handles. | Before an expiration, the planner collects the reports that `snapshot delete` uses, and waits for up to a minute while they are incomplete. The replicator passes the same list. |
| A power failure deleted a held snapshot. | It was only cached. | `snapshot hold` makes it durable. |

A planner whose clock jumped also began a run at each jump, and each run expires a snapshot. It now uses the pool nodes' median if its own clock is more than 10 minutes away.

An independent model-run test broke the first version in three ways:

| Trigger | Cause | Now |
|---|---|---|
| One machine with four disks and a wrong clock purged a volume. | Each node had a vote. | Each address has one. |
| A round deleted an open snapshot after a controller's failure. | The replicator ignored that reports were missing. | It waits for them, and otherwise postpones the retention. |
| A former planner expired an open snapshot at its next takeover. | Its minute of waiting had kept running. | The wait ends with the role. |

**Rejected.** Counting the 24 hours in a controller's running time needs no clock, but starts again at each restart. Storing that count would cost a map version every 10 minutes.

**Cost.** One query of all controllers before each expiration, and one of all nodes every 10 minutes while a volume is deleted. `snapshot hold` waits for a flush.
No format changes: a node of 0.4.0 reports no time, and an upgraded planner purges nothing by age until most nodes do.

**What remains.** A library reports a snapshot up to 500 ms after it has opened it. If most machines have the same wrong time, it counts. A pool that needs space still purges deleted volumes early.

**Tests.** `WrongClock.*`, `ClusterClock.*` and `tests/system/test_snapshot_protection.py`.
