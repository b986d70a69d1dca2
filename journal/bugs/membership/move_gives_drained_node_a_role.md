# A move gave a role to a node that was dead during its drain

**Status:** fixed.

**Found by:** model-run testing of drains.

**Symptom:** Two drained nodes returned with their disks. `fhv move` put both copies of a disk on them, and their erasure lost it.

**Cause:** Such a node is not cordoned until an orchestrator reaches it, and only placement and failovers read the drain that the
other nodes store. A seed, a witness replacement, and the resumption of a move that the owner had forgotten did not.

**Fix:** The owner refuses the node as a new destination or witness, unless that node stores a later end of its drain. `fhv move`
refuses it too, since the owner can have missed the drain.

**Failed attempts:** None.

**Cost:** One appended field in a subscription.

**Test:** tests/unit/node/drained_destination_test.cpp, and `test_returned_node_gets_no_move_until_it_is_uncordoned` in
tests/integration/test_dead_node_drain.py.
