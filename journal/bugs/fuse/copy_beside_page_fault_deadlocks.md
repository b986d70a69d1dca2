# A copy into a mapped file deadlocked beside another mount's truncation

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** `copy_file_range` or `FALLOC_FL_ZERO_RANGE`, a page fault and the other mount's `ftruncate` hung. The first ignored SIGKILL.

**Cause:** After its reply, the caller waited for a page whose read waited for a lower size. The kernel ignores that size until the caller returns.

**Fix:** The mount acquires the capability and lowers the size in the `getxattr` that precedes the request, and keeps it until the caller has returned
([decision](../../decisions/mount-wait-order.md#a-size-that-the-kernel-ignores)).

**Cost:** In that race, a caller that the mount cannot inspect copies through a pipe, and its `FALLOC_FL_ZERO_RANGE` fails with `EINTR`.

**Test:** `tests/integration/test_file_deadlocks.py`: `test_resize_beside_page_reads_follows_another_mounts_truncations`, which also checks that no zeros show.
