# open and access missed another mount's chmod if the growing file was mapped

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** Beside `fstat` calls on a mapped, growing file, 10% to 19% of the permission checks used the old mode. 0.3.0
did not show it.

**Cause:** The notifications that raise the kernel's size cancelled the replies that carried the new mode. So did local writes.

**Fix:** A getattr that finds other permissions is answered once a [probe](../../decisions/file-attribute-probe.md) has seen them in the kernel.

**Failed attempts:** Letting those replies apply in place of the notifications would again zero mapped data.

**Cost:** That of the probe. For mounts without one, see
[stale_attributes_without_probe.md](stale_attributes_without_probe.md).

**Test:** `tests/integration/test_file_attribute_refresh.py`: `test_access_follows_each_chmod_of_a_growing_mapped_file` and
`test_fstat_passes_on_the_mode_and_the_size_of_a_mapped_file_after_an_ignored_reply`.
