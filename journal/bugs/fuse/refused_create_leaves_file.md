# A refused exclusive create left its file

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** `open(O_CREAT | O_EXCL)` failed with `EAGAIN` during a move, and the file existed.

**Cause:** The kernel follows a create with a getattr. Unlinks and renewals discarded the saved reply, so that getattr went
to the owner and was refused.

**Fix:** The reply is kept by inode and thread until that getattr. For callers outside the mount's PID namespace it is used
if the owner refuses.

**Cost:** None.

**Test:** `tests/integration/test_file_races.py`: `test_refused_exclusive_create_leaves_no_file`.
