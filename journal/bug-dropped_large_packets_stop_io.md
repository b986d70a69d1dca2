# An owner that received only small packets was never failed over

**Status:** fixed.

**Found by:** model-run testing of the core under faults.

**Symptom:** Packets above 1,500 bytes to the owner were dropped, as by a switch port with a wrong MTU. Large writes hung, and
`fhv status` showed no risk.

**Cause:** Probes, echoes and ballots are small, so the node counted as responsive.

**Fix:** A mirror that gets a report also sends the owner a probe of 9 KiB, on the data and bulk connections. If that is
unanswered for 30 s and the witness answers one, the mirror forces a failover, after which the old owner does not take its role
back. The mirror needs version 0.4. A faulty mirror is replaced as before, after about 80 s.

**Failed attempts:** Padding every probe blocked the connection of the ballots, so a faulty mirror replaced a healthy owner.

**Cost:** One such probe per pair of nodes and 5 s, while clients report an owner.

**Test:** `DroppedLargePackets.OwnerIsReplacedForGood`. `FaultyMirrorDoesNotReplaceAReportedOwner` covers the failed attempt.
