# Lock records exceeded the quota and outlived their mount

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After a mount with 20,000 locks was killed, creates gave `EDQUOT` for good.

**Cause:** `SetLock` had no quota check, and an ended session's locks were deleted only when their file was locked again.

**Fix:** At the quota, a lock beyond a file's 16th fails with `ENOLCK`, so the reproduction's own locks are now refused. The
first 16 are granted because programs lock in order to delete data. After a session ends, renewals delete its locks, 64 files
at a time.

**Cost:** One pass over the lock records for each ended session. One appended field in the service clock.

**Test:** `tests/unit/file/file_session_test.cpp`: `RefusesManyLocksAtTheQuota` and
`DeletesOnlyTheLockRecordsOfEndedSessions`.
