# An owner of 0.5 ignored a mount's lookup grant

**Status:** fixed.

**Found by:** model-run testing of the rolling upgrade from 0.5.0.

**Symptom:** After a move to such an owner, `sendfile` missed an acknowledged append. The mount also logged "malformed encoding" at about every fourth open.

**Cause:** No feature level guarded `AcquireLookupGrant`, and 0.5 neither decodes it nor reads the stored grant.

**Fix:** Lookup grants, which no release had, are [removed](../../decisions/lookup-grants.md#why-it-was-removed). A mount's commands are those of 0.5.0 again.

**Cost:** Each open stores a capability, as in 0.5.0.

**Test:** `test_previous_owner_understands_a_mount_that_opens_many_files`, which needs 0.5.0. Without it, `test_dead_reader_and_owner_delay_no_other_file` fails if the grant returns.
