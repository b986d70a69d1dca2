# An NFS SETATTR with a mismatched guard got no reply

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** The call stayed unanswered instead of getting `NFS3ERR_NOT_SYNC`. Linux's client sends no guards. No release had it.

**Cause:** The gateway marked a discarded call with `ECANCELED`, which is also the tree's error for a mismatched change time.

**Fix:** That mark is no errno value. No command that the gateway sends returns its other marks.

**Failed attempts:** None.

**Cost:** None.

**Test:** `test_setattr_with_a_mismatched_guard_is_refused` in `tests/integration/test_nfs.py`.
