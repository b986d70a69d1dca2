# A tenant's token grew a record on every node without limit

**Status:** fixed.

**Found by:** a model-run test of the HTTP API, with the programs as separate processes.

**Symptom:** A tenant with a quota of 1 MiB created and revoked keys of empty buckets that had a snapshot. After 4,000 revocations in 60 s, each of three nodes held 200 MB of log, and each further request made
every node rewrite 600 KB.

**Cause:** Such a revocation was added to the fleet's record, which every node stores whole and never trims. The limit of 1,000 keys is per bucket, and a tenant can create buckets again and again.

**Fix:** A revocation by a tenant's token is one row in that tenant's key volume. Passes and imports read it there, and the standby stores it the same way. A limit would not do: no revocation may be refused,
and the keys can all be created first.

**Cost:** The tenant's first such revocation creates its key volume, if it has none. The same 4,000 revocations now leave 82 MB on each node, and take 41 s on a loaded machine.

**Test:** `test_revocation_by_a_tenant_reaches_the_standby_without_every_node_storing_it` in `tests/integration/test_backup_access.py`.
