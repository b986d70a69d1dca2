# A revoked API token kept working on the standby

**Status:** fixed.

**Found by:** a model-run test of backups, with the programs as separate processes.

**Symptom:** A token that the primary had revoked deleted the standby's snapshots and volumes.

**Cause:** The sites share the secret that signs tokens, and a pass copied only the revocations of S3 keys.

**Fix:** Every pass merges the source's revoked token names, from its nodes and its `cluster.secret`, into the standby's nodes. Credentials derive from
one cluster's root key, so their names are not copied.

**Cost:** A query of five nodes per site and pass. A standby with a secret of its own loses its tokens of the same names too.

**Test:** `test_revoked_token_does_not_open_the_standby` in `tests/integration/test_standby_convergence.py`.
