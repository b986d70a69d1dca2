# A tenant name was accepted that could not be suspended

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `--tenant alice@example.com` was billed, but `tenant suspend` and `tenant quota` exited 2.

**Cause:** Volumes accepted any visible text, while the key volume needs a volume's name.

**Fix:** Creations, `set-tenant` and `import --tenant` use `validate_tenant_name`. A stored name of the other kind is suspended without a key
volume, and stays importable. Letting `set-tenant` rename such a bucket failed: the name index keeps a bucket's first tenant, so the
revocation of the new tenant's keys would have missed it.

**Cost:** Such a tenant gets no new volume until it is renamed.

**Test:** `test_every_entry_point_has_the_same_rule_for_names`, `TenantAccountTest.NameOfAnEarlierReleaseCanBeSuspended`.
