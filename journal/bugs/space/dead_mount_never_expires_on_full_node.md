# A killed mount's session never ended on a full node

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** With 1,100 files open at the kill, directory renames hung, new mounts failed with `ENOSPC`, and deletions freed nothing.

**Cause:** An expiry stores the session's record under another key. That exceeded the allowance, and every session command attempts it.

**Fix:** Session records are not charged. One command expires sessions only until it has stored 64 KiB, and on a full node reports at most 32, so it fits into the reserve.

**Cost:** Many simultaneous expiries take several commands.

**Test:** `FullNodeTest.SessionsWithManyOpenFilesExpire`.
