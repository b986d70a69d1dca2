# open and access missed another mount's chmod

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** Beside `fstat` calls on a growing file, 1% of the permission checks used the old mode.

**Cause:** Each `fstat` raised the kernel's size, which makes it ignore all replies in progress. Only the first reply with
the new mode was exempt, and the kernel could ignore that one too.

**Fix:** Once another client has changed the permissions, a `stat` raises the size only of a file that can have mapped
stores (`must_apply_reply`). For such a file, lookups pass the permissions on.

**Cost:** After such a change, a `stat` beside local writes can leave the kernel's size too small, as in 0.3.0. `open`
still raises it.

**Test:** `tests/integration/test_file_size_replies.py`: `test_mode_of_a_growing_file_reaches_the_kernel_after_an_ignored_reply`.
