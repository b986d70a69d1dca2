# A tenant stored many times its quota in snapshots

**Status:** fixed.

**Found by:** model-run testing of the known limits.

**Symptom:** With its own token and 12 snapshots, a tenant stored 208 MiB under a quota of 32 MiB.

**Cause:** The quota summed only the volumes' sizes.

**Fix:** The catalog records `charged_bytes` for a snapshot that a tenant's token takes, the creation holds them, and a recount reads them
([decision](../../decisions/tenant-entry-points.md)).

**Cost:** A recount makes one call per volume of the tenant: with 1,000 disks, a deletion took 45, 26 and 55 ms against 31, 11 and 29 ms (alternate runs on a
loaded machine). Snapshots from before 0.6, or of an owner that runs 0.5, do not count. A bucket's
charge omits the puts between its measurement and the cut.

**Test:** `test_tenant_entry_points.py`: `test_snapshots_of_a_token_count_until_they_are_deleted`.
