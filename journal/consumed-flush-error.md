# Another flush consumed the error for a damaged write

**Found by** reading the code, and an independent test of the clients.

**Symptom.** A block was damaged in both caches, but its writer's only flush succeeded. A read-only host
had flushed first, or the agent had been killed during the flush and QEMU had repeated it.

**Cause.** The map had one flag per volume, which the first flush of any session cleared.

**Fix.** The client also compares the volume's `damage_version` with the version at which the handle was
opened, and fails one flush of each such handle. A process that reconnects to its agent keeps that
version. A client that reconnects over TCP has no identity, and counts as new. A change to
`write-through`, which acts as a flush, reports such damage too.

**Cost.** Hosts that did not write the block get one error as well.

**Tests.** `test_a_flush_of_each_open_connection_fails_once` and
`test_a_change_to_write_through_reports_a_damaged_write` in `tests/system/test_cache_damage.py`.
