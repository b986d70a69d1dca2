# Writes over fragmented ranges overfill a node

**Status:** open. No release had the bug.

**Found by:** model-run testing of the store.

**Symptom:** Sequential writes to several disks with one-byte extents exceed a node's free space by 58 to 89 MiB. Another disk's
overwrites then fail at times with `ENOSPC`. No data is lost.

**Cause:** By the code, the free space omits the bytes of [deferred writes](bug-fragmented_overwrite_blocks_loop.md), and only their
own volume's next writes wait for them.

**Fix:** None was attempted. The deferral stays, since it keeps one tenant from stalling a node that has room.

**Cost:** None.

**Test:** `deferred_writes_overfill_node.py` in `tests/known_bugs`.
