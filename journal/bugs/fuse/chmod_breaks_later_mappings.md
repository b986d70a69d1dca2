# After one chmod on another mount, mapping a growing file gave SIGBUS below the size from fstat

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** Beside local writes or stats, up to 9% of the mappings of a growing file gave SIGBUS.

**Cause:** The mount never learned that the kernel had applied the new mode. It therefore omitted every later raise of the
kernel's size, and relied on replies that the kernel could ignore.

**Fix:** A [probe](../../decisions/file-attribute-probe.md) confirms the mode, after which `fstat` raises the size again.

**Cost:** That of the probe. For mounts without one, see
[stale_attributes_without_probe.md](stale_attributes_without_probe.md).

**Test:** `tests/integration/test_file_attribute_refresh.py`: `test_kernel_has_the_size_from_each_fstat_after_a_chmod`.
