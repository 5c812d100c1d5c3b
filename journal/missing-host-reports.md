# `recover` and `volume delete` missed attached hosts

**Found by** independent tests of the operator's commands and of access control.

**Symptom.** When the controller that had a host's report of its open volumes paused or crashed, both
commands took the host for detached.

**Cause.** A missing report was indistinguishable from an empty one. A closed connection also erased its
report at once, and a library kept reporting to an evicted controller, which nobody asks.

**Fix.** A listing says whether it is complete: every controller that is up has answered, and none has
seen a controller fail or start for 3 s. The commands wait up to 10 s for that, and otherwise refuse. A
report outlasts its connection by 3 s, and a reporter leaves an evicted controller.

A library process that has been silent for 3 s counts [only for a deletion](deletion-race.md). It cannot lose data that way:
its handle fails after an accepted loss, and a seal stops its writes before a deletion.

**Cost.** Up to 3 s of waiting after a change of controllers or the exit of a host's process.

**Tests.** `OpenVolumeTest` in `tests/unit/control/open_volume_test.cpp`.
