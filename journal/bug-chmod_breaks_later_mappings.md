# After one chmod on another mount, mapping a growing file gives SIGBUS below the size from fstat

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Promises:** FIL-4, P3.

**Trigger:** No fault. Mount B changes the mode of a file that A has open, once, and then appends. On A, one process
writes to the file (`--fstat`: polls it), and another calls `fstat`, maps that size and reads the last byte.

**Actual:** SIGBUS, although the file never shrinks.

**Cause:** By reading. `is_uncertain` stays set until a local setattr, so `must_apply_reply`
(src/gateway/fuse/size_refresh.cpp:152) stays true, and `get_attributes` omits `raise_kernel_size`. The kernel ignores
a reply that another request overlaps.

**Repeated:** 7 and 4 of 300 rounds; with `--fstat`, 21 and 27. Control (no chmod): 0 of 300 in each mode.

**At 53698ab:** Shows too: 133 and 29 of 300. The fix of `open_misses_chmod_of_growing_file` omits the raise that
prevents it.

**Suggested fix (untested):** Clear `is_uncertain` after a reply that no notification or other request has overlapped.

**Fix:** None yet.

**Test:** tests/known_bugs/scripts/chmod_breaks_later_mappings.py, an expected failure.
