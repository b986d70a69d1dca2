# A killed removal took effect when its node was in use again

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, on real processes.

**Symptom:** `remove-node` was killed, and the node was uncordoned and got a volume. A later `add-node` removed it.

**Cause:** A ballot adopts an accepted edit without its check. An undrained node could gain roles even without an uncordon.

**Fix:** A removal cordons its node first, and [every return to service completes an open ballot](../../decisions/inventory.md#an-accepted-removal).

**Cost:** With a published inventory, an uncordon makes one more broadcast. After an interrupted change it needs a quorum. The removal of an
undrained node checks twice, and leaves the cordon on that node's disk.

**Test:** `InterruptedRemoval` in `tests/unit/fleet/inventory_editor_test.cpp`.
