# A failed asynchronous write of an uninspectable caller can truncate the file

**Status:** open.

**Found by:** model-run testing of the FUSE fixes.

**Symptom:** An `io_uring` worker or an uninspectable caller reads `security.capability`, and its next write fails
inside the kernel. The kernel's rollback then truncates other clients' appends.

**Cause:** That sequence of requests equals the one of a real `ftruncate`.

**Fix:** None for this remainder of bug-failed_async_write_truncates_file.md, which has the attempts.

**Cost:** None.

**Test:** tests/known_bugs/scripts/uninspectable_rollback_truncates_file.py, an expected failure.
