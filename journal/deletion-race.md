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
reach the volume has no current report. The cost is a `session close` after a process was killed. A process without a queue has no
session, and is still missed. A second test showed that reports were matched by owner name, which two containers' processes can share,
and that a process never reported before its first volume. Sessions and reports now have a random ID of the library's handle.

**A seal that timed out,** found by reading, stayed for 30 s. The command now unseals then too.

**Tests.** `tests/system/test_volume_deletion.py` and
`tests/simulation/scenarios/sealed_volume_test.cpp`.
