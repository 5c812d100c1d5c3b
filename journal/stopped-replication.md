# Replication that stopped, or needed an option without a cause

**Found by** independent model-run tests of recovery and of the operator's tools, and by a review for `volume undelete`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A second replicator, or a full copy, left the clusters without a common snapshot. | A round replaced the hold before it had stopped the other round, and held no base for a full copy. | Until a round completes, the hold also keeps the last sent snapshot, and the newest other one. | `test_a_round_that_has_not_begun_releases_no_snapshot` |
| After `volume undelete`, the source lacked the replica's snapshot. | Rounds without the volume released its base. | The hold keeps that snapshot. Between rounds it applies only to volumes that the last sent one lacks. | `test_an_undeleted_volume_keeps_its_base` |
| A failback was refused at every snapshot. | Both clusters ran a schedule of one name, and so took snapshots of one name. | The plan skips such a snapshot. It still converts the volumes, which ends their schedule in the target. | `test_a_failback_skips_a_snapshot_whose_name_the_target_uses` |
| A round selected a group that was older than a base. | The search ended at the base only if the first volume had it. | It compares cuts. | `test_a_switch_overwrites_no_volume_that_is_still_in_service` |
| The replicator exited at a `prohibit` route. | A socket's `EACCES` was taken for a refused key. | Channels report it as `EHOSTUNREACH`. | `test_a_prohibited_route_is_no_denial_of_access` |
| It never reached a cluster that was set up anew. | It kept the old map, which the cluster refuses as a fork. | It replaces its connections and maps after a failed round. | `test_the_replicator_reaches_a_target_that_was_set_up_anew` |

**Rejected.** A hold that only grows until a commit would fill the source's 256 snapshots while rounds fail. So a round can still lose its hold if two later ones request other snapshots, and neither begins.

**Cost.** After an interrupted round, the source holds one more snapshot until a round completes. Once a round has failed, a deleted volume's base is held for the other volumes too, if they still have it.
