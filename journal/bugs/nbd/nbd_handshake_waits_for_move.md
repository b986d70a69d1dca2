# An NBD handshake waited for a detached volume without `--retry-timeout`

**Status:** fixed.

**Found by:** a review of the documented limits.

**Symptom:** Against P5, it waited 1 s before it failed.

**Cause:** One timeout covered the search for the owner, its recovery and a move.

**Fix:** Without `--retry-timeout`, the handshake fails as soon as the owner reports that the volume is detached.

**Failed attempts:** Refusing a live handoff too caused handshake_fails_during_handoff.md.

**Cost:** Without that option, a client that starts in the last second of an offline move fails.

**Test:** `test_handshake_does_not_wait_for_a_detached_volume_without_a_retry_timeout` in
`tests/integration/test_nbd_fencing.py`.
