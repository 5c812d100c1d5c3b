# The manual's recipes destroyed backups and volumes

**Found by** an independent model-run test of backup and restore.

**Symptom.** The backup script wrote `tuesday.qcow2` for both volumes of a group, so one volume's restore had the other's data. The restore commands, pasted a second time,
continued after `volume create` had failed, and overwrote a volume in use. Everything exited with 0.

**Cause.** File names lacked the volume, `mv` replaced files, and nothing checked the base. The tests ran each recipe once with `bash -e`, which no terminal has.

**Fix.**

- Backups are named `VOLUME@NAME`, and are published with `ln`, which replaces nothing.
- The script proves that its base file is the base snapshot's image. A name cannot do that, because `monday` returns every week. Comparing all data can, but costs a full read.
  So a snapshot's NBD export now has a description with its ID and time, which the script stores beside each backup. Only a base without a matching description is compared.
- An independent model-run test passed that check with a wrong format and with a missing base. So the description counts only for qcow2, and the whole chain must open.
- In every shell block of the manual, a command that destroys data or grants access is chained to the one before it. A test enforces that for all pages.
- Tests run recipes as a terminal would, and still fail if any line fails.

**Cost.** The first incremental backup after a full copy reads the volume once more.

**Tests.** `tests/system/test_documented_recipes.py`.
