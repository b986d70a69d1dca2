# SEEK_END missed a second truncation

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** One mount appended and another truncated, in turns. `lseek` returned the earlier, larger size, also under a
lock, and the next write left a hole.

**Cause:** The mount does not count its own writes as confirmed growth, so `lseek` raised a size that was already too large.
After any earlier truncation, that raise cancelled all replies in progress, including the one that had to lower the size.

**Fix:** A raise cancels no reply if the file was truncated after the last size that the kernel may have applied
(`follows_truncation` in `src/gateway/fuse/size_refresh.cpp`). `may_have_shrunk` alone stays true after a truncation, and
would undo the fix of [seek_end_misses_rewrite.md](seek_end_misses_rewrite.md).

**Cost:** By reading: after another client's `chmod`, a reply that stays unapplied during both a growth and a further
truncation is not cancelled.

**Test:** `tests/integration/test_file_size_replies.py`: `test_seek_end_follows_each_truncation_between_the_mounts_own_writes`
and `test_seek_end_follows_a_second_truncation_after_a_chmod`.
