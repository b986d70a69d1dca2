# A tree's limit ended the sessions of responsive mounts

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** With 80 s of writes queued behind a bandwidth limit, 9 of 20 mounts lost their sessions, locks and open
unlinked files.

**Cause:** Every command but those of snapshots waited for the limit, and all shared one connection. Each renewal that
left the queue ended the sessions whose renewals still waited.

**Fix:** `classify_request` tells control requests and renewals from data, for all three kinds of volume. The owner
exempts them from the limits and the fair share, and gives them a reserve above its byte bounds. Clients send renewals
on the control channel.

**Cost:** Client and owner decode each command without data once more. A tenant can send exempt commands at any rate,
within the owner's bounds on uncommitted mutations.

**Test:** `RequestClassTest.SessionCommandsAndUnlocksSkipTheLimit`.
