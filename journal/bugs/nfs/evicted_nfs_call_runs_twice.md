# An NFS resend ran twice once its slot had been reused

**Status:** fixed.

**Found by:** a model-run review of the fix for [slot collisions](nconnect_evicts_stored_result.md), and of the documented limits.

**Symptom:** A resent REMOVE deleted a later file, if its client had made 4,096 further calls, or two other connections of its
address had used its slot.

**Cause:** A call's slot was the only evidence that it had run.

**Fix:** Each eviction leaves a record of 30 bytes for the rest of the call's day. A resend that matches one does not run, and
gets `NFS3ERR_IO`. The calls of a client that has mounted again ignore earlier records, as they ignore earlier results.

**Failed attempts:** None was built. Keeping every result takes over four times the space. Reporting success without the result would
silently drop more calls of a [reverted client](k3.md). A range of used transaction ids would fail other connections' new calls.

**Cost:** A million changes use 41 instead of 11 MB of the quota for a day. Each NFS change reads two more keys, scans four and writes one.

**Test:** `test_resend_whose_result_was_evicted_fails_without_effect` in `tests/integration/test_nfs_resends.py`, and
`DerivedRequestIdTest.EvictedRequestIsRefusedForADay`.
