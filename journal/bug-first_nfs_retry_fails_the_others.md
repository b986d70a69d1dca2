# The first retry of several refused NFS resends fails the others

**Status:** open.

**Found by:** model-run testing of the fix for [abandoned resends](bug-stale_alias_drops_nfs_call.md).

**Symptom:** Eight WRITEs run, and their late resends are refused mid-move. The first retry succeeds, and seven get `NFS3ERR_IO`.
Each has taken effect once.

**Cause:** Every successful change makes the connection's other aliases ambiguous, also a retry that only got its stored result.

**Fix:** None yet. The owner's reply would have to say whether the result was a stored one.

**Failed attempts:** None was built. Ignoring every call with an alias was rejected, since a refused new call has one too. It can
overwrite an abandoned resend's data, and a later call with that resend's contents would then be dropped.

**Cost:** None.

**Test:** `first_nfs_retry_fails_the_others.py` in `tests/known_bugs`.
