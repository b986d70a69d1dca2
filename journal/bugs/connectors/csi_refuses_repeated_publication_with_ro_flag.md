# A CSI publication with the mount flag `ro` could not be repeated

**Status:** fixed.

**Found by:** model-run testing of the connectors.

**Symptom:** With `mountOptions: [ro]`, the second NodePublishVolume of a target failed with `ALREADY_EXISTS`. CSI
requires an identical call to succeed.

**Cause:** The driver compared the existing mount only with the request's `readonly` and its access mode.

**Fix:** The mount flags count too.

**Cost:** None.

**Test:** `test_publication_with_the_mount_flag_ro_is_repeatable` in `tests/integration/test_csi.py`.
