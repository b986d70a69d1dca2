# A delayed NFS call ran after its own resend

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** A REMOVE waited in a paused gateway while the client resent it to another. It then ran again, and deleted a
new file of that name.

**Cause:** A connection fetched its `first_use_bound` when it executed its first change. That position followed the
resend, whose stored result was therefore ignored.

**Fix:** The connection fetches the position with its first call to the tree. `ResendDetector` applies it only to calls
that reach the socket afterwards; the others are compared with every stored result. A mount now counts only for its own
tree, and not for calls with an earlier transaction id, since Linux shares a connection between its mounts.

**Cost:** The extra round trip moves from a connection's first change to its first call. FSINFO needs the owner.

**Test:** `test_delayed_original_of_a_connections_first_change_does_not_run` and `test_resend_is_recognized_after` in
`tests/integration/test_nfs_resends.py`.
