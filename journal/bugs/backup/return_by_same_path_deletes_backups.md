# A return by the same path deleted the standby's backups

**Status:** fixed.

**Found by:** model-run review of the runbook, and reproduced.

**Symptom:** If each site names the other by the same path, the pass from the standby to the primary deleted all backups on the standby. With a primary that had imported an older one
by hand, that included the later backups, which existed nowhere else.

**Cause:** A pass took every snapshot with its name prefix for one of its own, and the prefix is a hash of the path.

**Fix:** At the source it deletes [only snapshots that a pass has created there](../../decisions/backup-convergence.md#which-snapshots-are-a-passs-own), and at the target none of those.

**Cost:** One more read per pass while the source has an unmarked snapshot with the prefix.

**Test:** `test_return_by_the_same_path_deletes_no_backup`.
