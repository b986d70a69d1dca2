# Services wrote below the mount point at boot and shutdown

**Status:** fixed.

**Found by:** model-run testing of the manual's recipes and the package with stock clients.

**Symptom:** A service with `After=remote-fs.target` started before `fhv-mount@NAME` and stopped after it, so its writes
went to the local disk.

**Cause:** The unit had no ordering.

**Fix:** `Before=remote-fs.target`. A service without that dependency now gets an error
(mount_unit_exposes_local_directory.md).

**Cost:** A boot waits for the unit's first start attempt.

**Test:** `test_unit_is_ordered_as_a_remote_file_system` in tests/integration/test_mount_unit.py checks the unit's text.
The original script, which boots systemd, passes.
