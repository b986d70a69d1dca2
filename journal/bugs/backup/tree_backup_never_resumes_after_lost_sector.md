# A file tree was never backed up again after a lost sector

**Status:** fixed.

**Found by:** a model-run test of backups, with the programs as separate processes.

**Symptom:** Every pass failed with the same read error, although the damaged file was deleted.

**Cause:** That of [the snapshot that never fits](backup_resends_snapshot_that_never_fits.md).

**Fix:** The same.

**Cost:** None further.

**Test:** `test_backup_continues_once_lost_data_is_deleted_from_a_tree` in `tests/integration/test_standby.py`.
