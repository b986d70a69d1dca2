# Maintenance ended while the node had a copy of a running import

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `fhv node maintenance` exited 0, and the restart then failed the import.

**Cause:** The wait skipped volumes that are not live, which includes claims.

**Fix:** A claim with a copy on the node is pending, as it is for a drain.

**Failed attempts:** None.

**Cost:** The command lasts as long as that import or clone.

**Test:** `test_maintenance_awaits_an_import_with_a_copy_on_the_node` in tests/integration/test_maintenance.py.
