# ACCESS granted write access under a read-only export rule

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** ACCESS granted MODIFY, EXTEND and DELETE under an `ro` rule. FSINFO and PATHCONF succeeded for a client
that no rule admitted.

**Cause:** `granted_access` ignored the rule, and those two procedures did not ask the owner.

**Fix:** A read-only rule clears `W_OK`, and both procedures fetch the file's attributes.

**Cost:** A round trip for each FSINFO and PATHCONF.

**Test:** `test_export_rules_apply_to_access_fsinfo_and_pathconf` in `tests/integration/test_nfs_isolation.py`.
