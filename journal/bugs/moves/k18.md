# Some requests wait during a move, even without `--retry-timeout`

**Status:** a [documented limit](../../../docs/reference/files.md#limits-that-come-from-the-kernel), which no server can remove.

**Found by:** a review of the documented limits.

**Symptom:** Against P5, a page fault waits until its detached tree is attached.
Possible NFS resends wait up to 30 s, and later chunks of an S3 put 15 s; those two were not run.

**Cause:** The waits are deliberate. Linux turns a refused page fault into `SIGBUS`, and discards a refused writeback
([file-coherence.md](../../decisions/file-coherence.md)). The refusal of an NFS resend could make its call run twice.

**Fix:** None is safe: a refusal there would lose or repeat a write. The wait of the put could
be removed, but a handoff of milliseconds would then fail a whole upload. nbd_handshake_waits_for_move.md is fixed.

**Failed attempts:** The mount passed the refusal of a page's read or writeback to the kernel. In
`test_mapping_waits_for_a_detached_tree`, a detach of 0.5 s then ended the program with `SIGBUS`, or lost its mapped store.

**Cost:** None.

**Test:** `test_mount_limits.py` in `tests/known_bugs` shows the page fault.
