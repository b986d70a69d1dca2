# A drain chose a slow destination again after each abort

**Status:** fixed.

**Found by:** model-run review of drains, and the simulator with flushes of 4 s.

**Symptom:** The drain of a busy volume never ended although another node qualified, and its client was stalled by a rollback
every 6 s.

**Cause:** The third rollback ends a move. The planner did not record that, and placement chose the same node.

**Fix:** If a planned move ends in a later generation without a copy on its destination, the owner's volumes avoid that node
for 60 s, unless no other qualifies.

**Failed attempts:** None.

**Cost:** None.

**Test:** `SlowDestination.DrainChoosesAnotherNodeAfterTheAbort`.
