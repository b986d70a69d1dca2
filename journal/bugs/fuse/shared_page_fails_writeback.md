# A writeback fails although another client changed only other bytes of its page

**Status:** fixed in 0.5.0.

**Found by:** model-run review of the fixes for 0.4.0.

**Symptom:** `msync`, `fsync` or `close` fails with `EIO` after another client has written to other bytes of a dirty mapped
page, or has appended to it. The bytes of both writers are kept. 0.3.0 promised and returned success here.

**Cause:** The fix of [k6.md](k6.md). The kernel sends whole pages, so a store of the value that the stale page
already shows is invisible. A page shows `ab`, and another client writes `X` over `a`. A program that stores `Y` over `b` and
one that stores `aY` cause the same requests, but the file must become `XY` for the first and `aY` for the second. The success
of 0.3.0 lost the second program's store.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), the other write first recalls the page, so no page is stale and no
writeback conflicts.

**Attempts for 0.4:** Dropping the page before the other write is acknowledged would separate the two cases. It needs a recall
that a paused mount cannot answer, so that mount would stop all writers for its session timeout, and would still store into
its stale page afterwards ([file-coherence.md](../../decisions/file-coherence.md)). Success without it would restore a silent loss.

**Test:** `tests/integration/test_file_recalls.py`: `test_mapping_shows_and_keeps_another_mounts_write_to_its_dirty_page` and
`test_two_mounts_count_in_one_page`.
