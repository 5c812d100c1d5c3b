# `volume delete` destroyed data written after its check

**Found by** independent tests of the operator's commands and of data loss.

**Symptom.** A client attached a volume and flushed data while the command checked other volumes, or
after the command had timed out without etcd. The volume was deleted without `--accept-data-loss`.

**Cause.** Only the command checked, and the map change was unconditional.

**Fix.** The command seals the volumes in the map. A sealed volume cannot be opened, its writes wait in
their hosts, and the seal returns after the same fence as a revocation. The command then checks again.
The deletion's transition requires that very seal, and no NBD connection. A failed command unseals, and
the planner does so after 30 s.

A condition in the transition alone was not enough: etcd can commit a delta long after it was computed,
and a write-through needs no map change.

**Cost.** One more map version, and the check runs twice. If the command is killed under the seal, the
empty volume is unavailable for 30 s.

**A silent library process,** found by an independent test, stopped counting as attached after 3 s. Keeping its report while its connection
is open would fail after a keepalive timeout or a controller's restart. So the command now refuses while a library session that could
reach the volume has no current report. The cost is a `session close` after a process was killed.
A second test showed that reports were matched by owner name, which two containers' processes can share,
and that a process never reported before its first volume. Sessions and reports now have a random ID of the library's handle.

**A process without a queue** has no session, and was still missed. A library's volumes now stay listed while the connection of its last
report is open. That covers a pause of any length, and a cutoff until TCP gives up: 30 s on an idle connection, and about 15 minutes if the
controller had unacknowledged data. For that long, a host that has lost power also counts as attached, except for `recover`.
`test_deletion_refuses_a_paused_process_without_a_queue_until_it_exits` fails without the fix.

A longer cutoff, or a restart of that controller, still hides the process. Only an empty volume can be deleted that way, and the handle then
gets `ENODEV`. A session for each handle would close the gap, and was not built: every program that exits without `symblock_close_volume` would
block deletions and use one of its host's 256 sessions for 24 hours, and `symblock_close_volume` would wait for etcd.
`test_deletion_refuses_a_paused_process_without_a_queue_after_a_restart` is expected to fail.

**A seal that timed out,** found by reading, stayed for 30 s. The command now unseals then too.

**Tests.** `tests/system/test_volume_deletion.py` and
`tests/simulation/scenarios/sealed_volume_test.cpp`.
