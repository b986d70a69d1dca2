# A small writev was not atomic

**Status:** fixed. Calls that the mount cannot inspect are still split.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Records of 3,000 bytes in 300 buffers were interleaved with another mount's.

**Cause:** A request holds 256 pages, of which each buffer takes at least one, and each part was a write of its own.

**Fix:** With the first part, `SplitWrites` reads all buffers from the caller's memory and writes them as one command. It
then acknowledges the other parts. That needs an identified 64-bit call with no `RLIMIT_FSIZE`. The first part of any other
call equals a complete write, so it can be neither completed nor refused.

**Failed attempts:** Acknowledging parts before writing them was rejected: the last part's error would become a short count.

**Cost:** A vectored write that may have been split takes a detour through a worker thread.

**Test:** `tests/integration/test_file_writes.py`: `test_writev_with_many_buffers_appends_atomically`.
