# A node became a copy after its drain had exited 0

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A destination that was cut off from the owner was drained, and completed its move once the path worked
again.

**Cause:** A scan omits a move that only a disconnected destination reports, and the drain relied on the scan. The
destination did not check its cordon before the handoff.

**Fix:** `check_erasable` requires each drained node's own count of incoming moves to be 0, which also covers nodes of
earlier versions. A cordoned destination aborts its move instead of requesting the handoff, and refuses the prepare; one in
maintenance postpones the handoff. A spare or a new witness has [its own file](late_vote_names_drained_node.md).

**Cost:** The drain of a running node that cannot reach the owner of an incoming move exits 1 after 30 s, until the path
works or the node is stopped.

**Test:** `DrainWaitsForAnIncomingMoveThatOnlyItsDestinationReports` in tests/unit/orchestrator/erasure_test.cpp, and
`EndedMove.DestinationThatWasDrainedWhileDisconnectedGainsNoCopy` in `node_test`. The
original case now ends at the drain's exit status 1.
