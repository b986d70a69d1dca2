# The base from a pass of 0.5 prevented the deletion of an idle volume

**Status:** fixed.

**Found by:** a model-run test of upgrades.

**Symptom:** After the upgrade, DeleteBucket and `volume delete` stayed refused for each volume that had not changed since.

**Cause:** Only new snapshots get `is_backup_base`.

**Fix:** A pass renews a base without the mark, once the volume's owner can store it.

**Cost:** One empty increment per idle volume after the upgrade.

**Test:** `test_base_of_the_previous_release_is_replaced_once` in `tests/compatibility/test_backup_upgrade.py`.
