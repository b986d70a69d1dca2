# An NBD handshake failed during a live handoff

**Status:** fixed. No release has this bug.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** Without `--retry-timeout`, the start of a VM could fail during a drain.

**Cause:** The fix of nbd_handshake_waits_for_move.md refused the state `moving` as well as `detached`.

**Fix:** A handshake awaits a live handoff for up to 1 s. It transfers no data, so P5 holds. A detached volume still fails at once.

**Failed attempts:** None.

**Cost:** None.

**Test:** `WriterRecordTest.HandshakeSucceedsThroughoutALiveMove`.
