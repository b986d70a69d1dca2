# An NBD handshake waited for a detached volume without `--retry-timeout`

**Status:** fixed.

**Found by:** a review of the documented limits.

**Symptom:** Against P5, it waited 1 s before it failed.

**Cause:** One timeout covered the search for the owner, its recovery and a move.

**Fix:** Without `--retry-timeout`, the handshake fails as soon as the owner reports that the volume is detached or
mid-move.

**Cost:** Without that option, a client that starts during a handoff fails, and a reconnecting QEMU can pause for its
own retry interval of 1 s.

**Test:** `test_handshake_does_not_wait_for_a_detached_volume_without_a_retry_timeout` in
`tests/integration/test_nbd_fencing.py`.
