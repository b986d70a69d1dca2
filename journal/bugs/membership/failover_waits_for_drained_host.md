# A failover waited for a drained host as its recorder

**Status:** fixed.

**Found by:** model-run testing of drains, on real processes.

**Symptom:** One of four hosts is drained or retired, and off. Another gets an empty disk. A crash of its partner then stopped I/O.

**Cause:** A node learned of a drain only from the drained node, and of a retirement only from the command.

**Fix:** A node fetches [the table of drains](../../decisions/drain-table.md) at its start. A retirement enters the vacant name there, until
a new node starts under it.

**Cost:** None beyond the table.

**Test:** `DrainedDuties.NewDiskNeedsNoRecorderOnADrainedOrRetiredHost`.
