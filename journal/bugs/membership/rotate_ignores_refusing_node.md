# A rotation ignored refusing, unlisted and unreachable nodes

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** `credential rotate` took a step although running nodes lacked the previous one.

**Cause:** Every error was a warning, and only listed nodes were asked.

**Fix:** A node that refuses the key counts as outdated. The nodes of all inventories are asked, and at least half must
answer.

**Cost:** A rotation of a stopped cluster needs `--force`.

**Test:** The `test_rotation_*` tests in tests/integration/test_cluster_files.py.
