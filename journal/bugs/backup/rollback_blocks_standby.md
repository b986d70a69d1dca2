# The rollback of an increment lacked space, and blocked the standby

**Status:** fixed, once the standby has no node of 0.5.

**Found by:** model-run testing of backups, with killed importers.

**Symptom:** A bucket answered 503 and a tree could not be mounted, for good, after an interrupted increment that had deleted objects or small files on a standby that was a third to half full.
So did a bucket that had split since the base, after any increment.

**Cause:** The rollback copied the base forward. Deleted and shrunk records, and a bucket's punches, took effect at once and needed their space again. A bucket's rollback also returned every split's objects to the root.

**Fix:** An import [stages those changes](../../decisions/staged-imports.md) until its commit, and a bucket's rollback removes only what was added since the lock.

**Cost:** An increment that replaces objects takes from 15% longer to three times as long, the latter for many tiny ones. New reserved keys and wire fields. The first increment records the fleet's level of 0.6.

**Test:** `tests/integration/test_interrupted_backups.py`.
