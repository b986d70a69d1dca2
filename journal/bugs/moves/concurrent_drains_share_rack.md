# Two drains at once left members of a volume in one rack

**Status:** fixed. A drain also separates the copies that a failover has put in one rack ([repair-start.md](../../decisions/repair-start.md)).

**Found by:** model-run testing.

**Symptom:** Two of five racks were drained at once, without an orchestrator. Both commands exited 0, and some volumes had a copy and the
witness in one rack. A host's loss during a drain did the same to two copies.

**Cause:** A move's destination is chosen against the members at its start. The other drain, or a failover, changed one of those meanwhile.

**Fix:** Before a drain counts a volume as done, it replaces such a witness as a repair does, with up to three attempts. It reports two
copies that share a rack, and an orchestrator separates those.

**Failed attempts:** Separating the copies within the drain. With four brief outages of hosts, the simulated drain of `DrainOutages` then
took 67 s instead of 56 s, and sent 1.14 bytes per byte instead of 1.09.

**Cost:** One more generation for each such volume.

**Test:** `PlannerTest.DrainReplacesAWitnessThatEndedInTheRackOfACopy`.
