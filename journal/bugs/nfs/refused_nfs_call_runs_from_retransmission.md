# A refused NFS call ran from its retransmission

**Status:** fixed.

**Found by:** model-run testing with Linux's NFS client.

**Symptom:** After a tree had been detached for 100 s, 64 of 200 `mkdir` calls for new names failed with `EEXIST`.

**Cause:** Linux's retransmission waited in the socket until the original had been answered with `NFS3ERR_JUKEBOX`. The
gateway then ran it, and the client also retried under a new transaction id.

**Fix:** A connection remembers its last 4,096 changes that failed without a stored result, and gives their
retransmissions the same error. It forgets one only after its socket has been empty since. If none can be forgotten, it
closes instead of refusing.

**Cost:** A client must retry under a new transaction id, as RFC 1813 specifies.

**Test:** `test_retransmission_of_a_refused_call_is_refused` in `tests/integration/test_nfs_resends.py`.
