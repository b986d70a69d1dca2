# Two drains at once left members of a volume in one rack

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** Two of five racks were drained at once, without an orchestrator. Both commands exited 0, and some volumes had a copy and the
witness in one rack. A host's loss during a drain did the same to two copies.

**Cause:** A move's destination is chosen against the members at its start. The other drain, or a failover, changed one of those meanwhile.

**Fix:** Before a drain counts a volume as done, it separates the members as a repair does, with up to three attempts.

**Cost:** A drain waits for that further move.

**Test:** `PlannerTest.DrainSeparatesMembersThatEndedInOneRack`.
