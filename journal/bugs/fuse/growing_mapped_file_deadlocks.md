# Growing a mapped file deadlocked its mount

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** `ftruncate` and two processes that stored to the last page hung within a dozen extensions.

**Cause:** The truncation awaited the raise of the size, whose notification awaited the last page. A store held that page for a writeback, which the truncation held back.
The mount stopped waiting for a notification only beside a page read or a stale drop.

**Fix:** It stops waiting for any blocked notification once a probe has seen the size.

**Cost:** A probe for each raise that meets a locked page.

**Test:** `tests/integration/test_file_deadlocks.py`: `test_file_grows_beside_stores_to_its_last_page`.
