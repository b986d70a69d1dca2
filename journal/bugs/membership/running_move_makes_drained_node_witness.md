# A running move makes a drained node the witness

**Status:** fixed.

**Found by:** model-run testing of the fix for [missed drains](partitioned_owner_misses_drain.md).

**Symptom:** No orchestrator runs, and a move plans a new witness. That node and the owner are both paused while the node is drained,
which exits 0. After they resume, the move makes it the witness. Erasing it leaves the volume two members, and loses no data.

**Cause:** `MoveSource::run_handoff` asked the mirror only about a drain of the destination. `resolve_witness` read the intents of the
owner and of the new witness, which had both missed the drain.

**Fix:** `resolve_witness` asks the mirror too, which covers moves and the verb `replace_witness`. If the mirror stores the drain and
the node does not answer the following query, the node now counts as drained; 0.4.0 went on with the handoff.

**Cost:** One round trip to the mirror per new witness, while I/O is served.

**Test:** `MoveKeepsItsWitnessIfTheOwnerHasMissedTheDrainOfTheNewOne` and `OwnerThatHasMissedTheDrainRefusesItAsWitness` in
tests/unit/node/drained_destination_test.cpp.
