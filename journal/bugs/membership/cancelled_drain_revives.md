# A cancelled drain revived when a peer returned

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The drain of a dead node was cancelled while one of the three peers that stored it was down. With that
peer, the drain was back.

**Cause:** A cancellation only deleted the name on the peers that answered.

**Fix:** A stored drain has a version and a state, and the highest version is valid. An orchestrator updates the peers
that have missed the end.

**Failed attempts:** None.

**Second fix:** A node kept only 64 ends, so a peer that was down during the cancelled drain of 64 other nodes still revived
the first. A node's [table of drains](../../decisions/drain-table.md) now forgets none, and a reader fetches it if the nodes' digests differ
(`DrainedDuties.NodeThatMissedACancellationDoesNotReviveTheDrainAfterManyOtherEnds`).

**Cost:** Each node stores about 40 bytes for every name that was ever drained.

**Test:** `test_peer_that_missed_the_cancellation_does_not_revive_the_drain` in tests/integration/test_api_drains.py.
