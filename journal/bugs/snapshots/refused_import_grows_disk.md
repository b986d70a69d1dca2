# A refused import had grown the disk

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** An increment that did not fit exited 3, and left the disk larger.

**Cause:** Errors after the growth were returned unchanged.

**Fix:** They become `unknown`, and mention the growth.

**Cost:** None.

**Test:** `test_import_that_has_grown_the_disk_fails` in `tests/integration/test_partial_effects.py`.
