# RWF_APPEND of a 32-bit program overwrote data

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** An i386 `pwritev2` wrote at the mount's stale size, over another mount's append.

**Cause:** `/proc/TID/syscall` shows the number of the caller's ABI, and every number but the native `pwritev2` counted as a
positional write.

**Fix:** A call whose arguments and stack pointer all fit 32 bits is translated from i386, for `sendfile` and `splice` too.
Only listed calls count as positional; any other is handled as in [k1.md](k1.md).

**Cost:** None.

**Test:** `tests/integration/test_file_writes.py`: `test_rwf_append_of_a_32_bit_program_appends`.
