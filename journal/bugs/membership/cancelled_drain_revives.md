# A cancelled drain revived when a peer returned

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The drain of a dead node was cancelled while one of the three peers that stored it was down. With that
peer, the drain was back.

**Cause:** A cancellation only deleted the name on the peers that answered.

**Fix:** A stored drain has a version and a state, and the highest version is valid. An orchestrator updates the peers
that have missed the end.

**Failed attempts:** None.

**Cost:** A node's status lists up to 64 ended drains. A peer that is down for longer than 64 further ends can still
revive one.

**Test:** `test_peer_that_missed_the_cancellation_does_not_revive_the_drain` in tests/integration/test_api_drains.py.
