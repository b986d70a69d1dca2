# A running import counted twice

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** After a recount during the import of a disk, puts and creations that fitted the total quota were refused. No release had this
bug.

**Cause:** The import held the size until its end, and a recount also counts its claim.

**Fix:** The import ends its hold once the claim exists, or the disk has grown. Omitting claims from the recount would let a creator that
outlasts its hold exceed the quota.

**Cost:** None. Clones have [another fix](running_clone_counts_twice.md).

**Test:** `test_running_import_counts_once`.
