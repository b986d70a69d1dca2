# Listing a snapshot's directory blocked the node

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** `ls` of a directory with 300,000 removed files in a snapshot took the event loop for up to 0.5 s, and 32 of them
caused failovers.

**Cause:** A scan of a snapshot visits tombstones, and had no bound.

**Fix:** `SnapshotKeyScanner` continues a long scan in the background, one step per pass, and the request is repeated with
its result, like one that waits for an index block. Clients need no change, which short pages would have required.

**Cost:** The result of a long scan stays in memory for 5 s.

**Test:** `RequestWork.ScanOfASnapshotWithManyDeletedKeysTakesManyPassesOfTheEventLoop`.
