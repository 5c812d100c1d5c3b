# Four ways in which a replica or a rollback protected less than promised

**Found by** an independent model-run test of replication and rollbacks.

| Symptom | Cause | Fix |
|---|---|---|
| After the source's pool loss, `--accept-data-loss` alone replaced the only intact copy with zeros. | The plan checked for a loss only beside a common snapshot, and threw at the first guard. | Without a common snapshot every loss counts. Both guards are evaluated, and one refusal names the missing options. |
| A failed-over volume was `write-back`, although its source had become `write-through`. | The policy was copied only at the replica's creation. | Each round copies `write-through`. No round relaxes a policy, which the target's operator may have chosen. |
| A replica's unrepairable block failed in every later group. | Rounds copied only what the diffs listed. | Pool nodes list their damaged extents in their metrics, and a round also copies those. |
| After a finished rollback of a `battery-backed` volume and a power failure, 6,401 of 16,384 blocks had discarded writes. | The copy ended with a flush, which that policy answers from the caches. | A closed volume's flush destages, whatever its policy. That also covers commands of 0.4.0. |

**Rejected for the damaged block.** A full copy would double the replica's space in each round. Reading the whole replica back would cross the link as often.
Marking damage in diffs would make incremental backups fail on blocks that they already have.

**Cost.** A round needs one more query. A damaged extent is sent again in every round until no older snapshot has the damage. Each node lists at most 1,024 extents, and further ones follow as those disappear.

**Tests.** `tests/system/test_replica_protection.py` and `VolumeRollback.BatteryBackedVolumeIsDestagedBeforeItReopens`.
