# A writeback fails although another client changed only other bytes of its page

**Status:** open.

**Found by:** model-run review of the fixes for 0.4.0.

**Symptom:** `msync`, `fsync` or `close` fails with `EIO` after another client has written to other bytes of a dirty mapped
page, or has appended to it. The bytes of both writers are kept. 0.3.0 promised and returned success here.

**Cause:** The fix of [bug-k6.md](bug-k6.md). The kernel sends whole pages, so a store of the value that the stale page
already shows is invisible. A page shows `ab`, and another client writes `X` over `a`. A program that stores `Y` over `b` and
one that stores `aY` cause the same requests, but the file must become `XY` for the first and `aY` for the second. The success
of 0.3.0 lost the second program's store.

**Fix:** None. A lock or an `fstat` before the store drops the stale page, and avoids the error.

**Failed attempts:** Dropping the page before the other write is acknowledged would separate the two cases. It needs a recall
that a paused mount cannot answer, so that mount would stop all writers for its session timeout, and would still store into
its stale page afterwards ([file-coherence.md](file-coherence.md)). Success without it would restore a silent loss.

**Cost:** None.

**Test:** tests/known_bugs/scripts/shared_page_fails_writeback.py, an expected failure. The mapping tests of
`tests/integration/test_file_coherence.py` assert the error, and that every byte is kept.
