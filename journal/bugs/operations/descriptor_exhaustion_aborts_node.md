# A node that was short of descriptors aborted when a transfer connected

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** SIGABRT with a violated invariant in a mailbox or an event loop.

**Cause:** A bulk connection and its thread open up to five descriptors, and checked them as invariants.

**Fix:** They are opened before the connection moves. On failure it is closed and retried; one that was changing threads
stays where it is. The report's single exit with `EMFILE` at a new segment was not investigated.

**Cost:** None.

**Test:** `BulkLinkTest.LackOfDescriptorsFailsOnlyTheConnection`.
