# A paused mount wrote through earlier descriptors into restored files

**Status:** fixed.

**Found by:** model-run testing of leads from the code.

**Symptom:** A write after an undetected restore succeeded at its earlier offset, and left a hole.

**Cause:** The mount could not tell a restore from a session timeout, and repeated the write in a new session.

**Fix:** `OpenSession` names the previous session, and fails if a restore has followed it. The mount then answers
`ESTALE` for the files that it had open.

**Cost:** Such a file is unusable on that mount until its last descriptor is closed. Mounts before 0.4.0 cannot open a
restored tree.

**Test:** `tests/integration/test_restored_tree_handles.py`.
