# Replacing a symbolic link gave ESTALE

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** `stat` through a link failed while renames replaced it.

**Cause:** The replaced link was freed at once, between another call's lookup and readlink.

**Fix:** A symbolic link becomes an orphan, as a regular file does.

**Cost:** Its space returns with the next renewals.

**Test:** `tests/unit/file/file_session_test.cpp`: `RetainsAReplacedSymbolicLinkForCallsThatHaveLookedItUp`.
