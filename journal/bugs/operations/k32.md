# A tenant's credential opened a later volume with the same name

**Status:** fixed.

**Found by:** review of the documented limits.

**Symptom:** After a deletion, the credential covered another tenant's new volume of that name. Revoking a misspelled name
succeeded.

**Cause:** A credential listed names, and issued credentials were not recorded.

**Fix:** `--volume` binds the id of the existing volume, and `--volume-name` keeps the former meaning. The issuing directory
records each name, and `revoke` exits 1 for any other, after revoking it anyway.

**Cost:** `--volume` needs the volume to exist and every node to be upgraded. Earlier credentials cover names until they are
revoked, or the root key is rotated.

**Test:** tests/integration/test_credential_scope.py.
