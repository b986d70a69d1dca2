# A running removal removed a node that had been uncordoned

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, on real processes.

**Symptom:** `remove-node` was paused after its check. `node uncordon` exited 0, and the node became the owner of a new volume. The removal then exited 0 too, and cut that owner off.
With one frozen node in the fleet, the window lasts several seconds without any pause.

**Cause:** The uncordon looked for a ballot only before it ended the cordon, and the removal checked the node only before its ballot.

**Fix:** The removal checks the cordon between the two phases of its ballot, and the uncordon [looks for a ballot again afterwards](../../decisions/inventory.md#an-accepted-removal).
It also fails if a completed version lacks the node.

**Cost:** With a published inventory, one more broadcast per removal and per uncordon. An uncordon fetches the inventory before each of its two checks.

**Tests:** `test_uncordon_stops_a_running_removal`; `InterruptedRemoval.ThatHasPassedItsCheckIsVoidedByTheEndOfAnUncordon` and `.ThatAnotherProcessHasCompletedFailsAnUncordon`.
