# A restore that cannot continue refuses I/O until an operator acts

**Status:** open.

**Found by:** a review of the documented limits.

**Symptom:** A disk of 70 MiB on nodes of 128 MiB is trimmed and then restored. The command exits with 1 and names the
lack of space, and NBD handshakes fail from then on. A shard that has lost its majority blocks a restore likewise; that
was not run.

**Cause:** A restore overwrites the volume in place with copies of the snapshot's data, and reserves no space first.
Partly restored content must not be served, and the earlier content is gone.

**Fix:** None was attempted. It needs a reservation on both copies of every shard before the first write, or a restore
that shares the snapshot's extents.

**Cost:** None.

**Test:** `k24.py` in `tests/known_bugs`.
