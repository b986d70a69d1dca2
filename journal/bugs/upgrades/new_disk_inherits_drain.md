# The replacement of a disk that died on 0.3.0 inherited its drain

**Status:** fixed. No release had it.

**Found by:** model-run testing of drains.

**Symptom:** The new node was `drained`, and `fhv rebalance` moved nothing to it.

**Cause:** No peer remembers the id of a node of 0.3.0, and a stored drain without ids applies to any disk.

**Fix:** A node that finds such a drain in the first queries after it has drawn its id stores the drain's end. Taking ids from the
volumes' members would be unsafe: they can list only an earlier disk, and the drain would then miss the current one.

**Failed attempts:** None.

**Cost:** A new disk that reaches no peer at its first start still needs `fhv node uncordon` after such a drain.

**Test:** `DrainWithoutNodeIdsEndsOnlyWithANewDisk` in tests/unit/node/drained_destination_test.cpp.
