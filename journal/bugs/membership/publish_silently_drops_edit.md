# A publication succeeded without the operator's edit

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, on real processes.

**Symptom:** Another host published while `cluster.toml` was in an editor. `fhv cluster publish` then exited 0, and the saved edit was gone.

**Cause:** Any process replaced a file of an earlier version, edits included, before the command could refuse it.

**Fix:** The process [copies an edited file aside](../../decisions/inventory.md#an-edit-that-a-later-version-replaces), and the command is refused while that copy exists.

**Cost:** One comment line in the file. A file that 0.5 wrote lacks it, so only a running process notices its edit.

**Test:** `test_edit_that_a_later_version_replaces_is_kept_and_stops_a_publication`.
