# A saved or migrated guest missed a loss, a rollback or another volume

**Found by** an independent model-run test of the connectors.

**Symptom.** A guest was saved to a file or migrated. After an accepted loss, a rollback, or a new volume under the old name, it continued without an error:
its `fsync` succeeded for a write that was gone, or it overwrote the other volume. A migrated guest also got `EIO` in the grown part of its disk while its new agent's map was old.

**Cause.** A save stops the queues as a shutdown does, so it leaves no mark. The volume's identity was only in the in-flight table, which a new QEMU creates anew.
The range check used the agent's own map.

**Fix.** Only the guest's memory migrates. So the agent keeps a 31-bit hash of the volume's identity and `recovery_version` in the used ring, and a new QEMU's connection compares it.
The ring has no free field, but the element at the used index is free unless the driver lags by a whole ring, and block drivers ignore an element's length.
A request beyond the known size now waits for a map fetch, as over NVMe.

The first version stored the hash only at a stop. An independent model-run test saved a guest whose agent was down, which then had none, and migrated a refused guest,
whose stop stored a valid one. Now each publication stores it, and only while the volume is open. That costs one store per batch.

**Rejected.** A mark for each stop would make every shutdown need `volume detach`. A flush at the stop would cover the loss of caches, but not a rollback or another volume.

**What remains.** A guest that an agent of 0.4.0 has served last has no hash. Another volume has the same hash with a probability of 2^-31.

**Tests.** `test_saved_guest_continues_only_with_its_data` and `test_request_beyond_the_agents_size_waits_for_the_map`.
