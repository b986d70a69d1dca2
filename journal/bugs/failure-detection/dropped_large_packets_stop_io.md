# An owner that received only small packets was never failed over

**Status:** fixed.

**Found by:** model-run testing of the core under faults.

**Symptom:** Packets above 1,500 bytes to the owner were dropped, as by a switch port with a wrong MTU. Large writes hung, and
`fhv status` showed no risk.

**Cause:** Probes, echoes and ballots are small, so the node counted as responsive.

**Fix:** A mirror that gets a report also sends the owner a probe of 9 KiB, on the data and bulk connections. If that is
unanswered for 30 s and the witness answers one, the mirror replaces the owner. A faulty mirror is replaced as before, after
about 80 s. An owner admits the return of a replaced node only once that answers such a probe. The surviving copy needs version 0.4.

**Failed attempts:** Padding every probe blocked the connection of the ballots, so a faulty mirror replaced a healthy owner.
Without the check of a return, a faulty node took its role back and stopped I/O again.

**Cost:** One such probe per pair of nodes and 5 s, while clients report an owner or a node returns.

**Test:** `DroppedLargePackets.OwnerIsReplaced` and `NodeThatMissedNoWriteDoesNotTakeItsRoleBack`.
`FaultyMirrorDoesNotReplaceAReportedOwner` covers the failed attempt.
