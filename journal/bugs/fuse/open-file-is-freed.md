# A renewal freed a file that was being opened

**Status:** fixed.

**Found by:** model-run checking of client histories under faults.

**Symptom:** On a busy machine, `open` of a replaced file succeeded, and the first `read` gave `ESTALE`.

**Cause:** The open's check is a read, which overtook a renewal in progress that did not list the file.

**Fix:** An open that finds the file unlinked awaits that renewal, whose outcome is now always known, and checks again. A
create in progress had the same gap, so renewals now release nothing that was unlinked after it began.

**Cost:** One more round trip to open an unlinked file.

**Test:** `tests/unit/file/file_session_test.cpp`: `OpenAwaitsTheRenewalThatReleasesItsFile`.
