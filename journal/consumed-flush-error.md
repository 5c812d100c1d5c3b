# Another flush consumed the error for a damaged write

**Found by** reading the code, and an independent test of the clients.

**Symptom.** A block was damaged in both caches, but its writer's only flush succeeded. A read-only host
had flushed first, or the agent had been killed during the flush and QEMU had repeated it.

**Cause.** The map had one flag per volume, which the first flush of any session cleared.

**Fix.** The client also compares the volume's `damage_version` with the version at which the handle was
opened, and fails one flush of each such handle. A first attempt missed reconnections, whose requests
carry the new handshake's version, so a connection now counts from the oldest attachment that may be its
client's. A change to `write-through`, which acts as a flush, reports such damage too.

**Cost.** Hosts that did not write the block get one error as well, and so does each reconnection. Over
TCP that lasts until `volume detach`.

**Tests.** `test_a_flush_of_each_open_connection_fails_once` and the two that follow it in
`tests/system/test_cache_damage.py`.
