# Concurrent creates at the limit of open files ended the session

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** A mount with 65,538 open files lost its locks and unlinked files.

**Cause:** A create was counted only after its reply, and the owner refused renewals beyond the limit.

**Fix:** Creates in progress count, and the owner accepts any renewal that fits a command.

**Cost:** None.

**Test:** `tests/unit/file/file_session_test.cpp`: `CreateInProgressCountsAsAnOpenFile` and
`RenewsASessionBeyondTheLimitOfOpenFiles`.
