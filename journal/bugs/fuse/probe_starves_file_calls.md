# `fstat` and `truncate` of a mapped file stalled for 20 s while another mount changed it

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of the FUSE mount. No release had the bug.

**Symptom:** On one mount, three processes loop over stores to a shared mapping, `fstat` and `truncate` of one file. A second mount
loops over appends and `fchmod`. Single calls took 20 to 25 s of a 30 s run.

**Cause:** After it has applied a reply with a new modification time, the kernel writes back the dirty pages, one at a time.

- Page reads raised the kernel's size meanwhile. The [probe](../../decisions/file-attribute-probe.md) took the larger size for an ignored reply, and
  started again, up to 62 times in a trace.
- A page with over 16 runs of stores tried 16 merges, which all failed beside the appender and took 250 ms.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), a reply no longer makes the kernel write pages back, and a writeback
needs no merge.

**Attempts for 0.4:** Fewer merges alone left calls of 10 s.

**Test:** `tests/integration/test_file_recalls.py`: `test_calls_progress_beside_another_mounts_appends_and_chmods`.
