# A read-only CSI publication dropped nosuid, nodev and noexec

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** A set-user-ID program on a volume with `nosuid` gave its caller root.

**Cause:** `mount -o bind,ro` remounts the target, which replaces the flags that it has inherited. A tree lost those of
its FUSE mount in the same way.

**Fix:** Every bind mount states the flags of its source.

**Cost:** None.

**Test:** `test_read_only_publication_keeps_the_flags_of_the_staged_mount` in `tests/integration/test_csi.py`.
