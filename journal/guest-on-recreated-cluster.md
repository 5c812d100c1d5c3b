# A running guest continued on another cluster's volume

**Found by** a review, and reproduced by an independent model-run test.

**Symptom.** All storage was lost, and the cluster was created again from the same cluster file. QEMU reconnected, read zeros for its flushed blocks, and wrote to the new volume of the same name.

**Cause.** The in-flight table named the volume by the cluster's ID and the volume's ID. The first derives from the cluster file, and the second counts from 1.

**Fix.** The table also has the map's `history_id` and the volume's origin. They follow the size that QEMU is told, so an agent of 0.4.0 still accepts the table, and an agent can be downgraded.

**What remains.** A table that 0.4.0 has created is sealed against growth. Its guest gets the check at its next reset or migration.

**Test.** `test_guest_never_reaches_the_same_volume_id_of_a_new_cluster`.
