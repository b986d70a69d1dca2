# Maintenance ended although another member had died

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A repeated `fhv node maintenance` exited 0 after the owner's crash, and the restart left the volume without a majority.

**Cause:** The other members were checked only before the node entered maintenance.

**Fix:** Every run checks them, and so does each scan of the wait. That also covers two concurrent commands.

**Failed attempts:** None.

**Cost:** The command exits 1 if another member stays unavailable for 10 s during the wait.

**Test:** `test_repeated_maintenance_is_refused_after_another_member_has_died` and
`test_maintenance_fails_if_another_member_dies_during_its_wait` in tests/integration/test_maintenance.py.
