# Fixes that are in the history, but not applied

Commit 6bc2c8d has fixes for many known issues, each described in its own journal file there. It is not applied, because it fails
`.ci/run`, and independent tests found that it adds two ways to read old data. Commit 6baa327 is unfinished work on the clients.

## Failures of 6bc2c8d in `.ci/run`

- `datagram_fuzzer.cpp` passes an `int` as a `RetransmissionCause`. It does not compile, so no unit or simulator test ran.
- `test_a_slow_controller_is_drained` fails. The slow-node rules changed in cb54546, but the cause is not diagnosed.
- The new `test_nbd_old_names.py` fails, although it had passed alone.

## Independent finds in 6bc2c8d

Each showed in two of two runs. The causes are from reading, and the proposed changes are untried.

| Steps and result | Cause | Proposed change |
|---|---|---|
| A slice recovers into a full pool and takes writes. One cache is then rolled back, and serves old data. | `make_validation_transition` keeps `since_epoch`, so the earlier final state stays trusted. | Set `in_sync_epoch` there, and use `get_complete_epoch` in `drop_retained_copies`. Or undo 3460e65. |
| A killed 0.2.0 cluster is upgraded with one disk rolled back and the other absent. Flushed writes are lost. | Old caches have no pool sequence numbers, which counts as a verification. | Set `cache_loss_version` if a controller's predecessor lacks `marks_final_state`. |
| A stopped 0.2.0 cluster stays offline after the upgrade while one machine is absent. | It has no exact records, so the verification waits for every controller. | |
| Controllers crash, restart and save cache images. A second power-off is a declared loss. | The crash guard stores an `exit_map_version` of 0. | |
| With two pool nodes, caching does not resume after a stop while one machine is absent. | `has_site_restarted` needs more than half of each role. | Accept half of the pool nodes. |

One run of a reverted etcd machine also read old data, before 453760b removed its trigger. `restore_member_history` may restore
the map without the nodes' sequence records.
