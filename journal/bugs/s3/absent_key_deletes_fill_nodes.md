# Deletes of absent keys filled the nodes

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** A tenant with a quota of 1 MiB filled two nodes, and other tenants got 507.

**Cause:** Each such delete stored a tombstone, only to conflict with an earlier put from a closed connection (R11). No
quota counted tombstones, so puts and deletes of real keys could do the same.

**Fix:** The footprint comes from the command, and an absent key stores nothing. Other tombstones count as overhead for
10 to 20 minutes. Overhead above the quota stops the puts of that bucket or tenant, but not its deletes.

**Cost:** The owner decodes each bucket mutation twice. The state record has appended fields. Tombstones that the store
keeps for longer are not counted.

**Test:** `DeletionOfAnAbsentKeyStoresNothingButConflicts` and `TombstonesStopPutsUntilTheyExpire` in
`tests/unit/bucket/overhead_test.cpp`.
