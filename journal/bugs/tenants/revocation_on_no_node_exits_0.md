# A revocation that no node stored exited 0

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `credential revoke --json` printed `"revoked": true` on a workstation that was cut off, and the credential stayed valid.

**Cause:** `spread_revocations` returned a count, which only the API checked.

**Fix:** It fails with `unknown` if no node has confirmed the revocation.

**Cost:** None.

**Test:** `test_revocation_that_no_node_stores_fails`.
