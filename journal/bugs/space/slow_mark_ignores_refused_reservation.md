# A planned failover used a witness without room

**Found by:** a test of the fleet at its limits.

**Symptom:** After a slow mark, the witness became the mirror although it had just refused the copy's reservation, and two nodes were empty. A maintenance never compared the copy's size with the
witness's space. A return pulled changes until its node was full, and gave up 30 s later.

**Cause:** The verb only checked that some spare existed. The ballot decided again, by whether the witness had 2% free.

**Fix:** `choose_planned_mirror` decides once, and the ballot gets that spare. If the spare then fails, the ballot keeps both copies. A slow node's copy is reserved on the spare too.
A return is deferred, like a backfill, unless the volume's growth fits.

**Rejected:** A reservation during a maintenance. It would hold the whole copy's size for 15 minutes, for data that is normally never copied, and so refuse writes that fit.

**Cost:** One more call per failover of a maintenance. A node that is over 90% full gives up the role of a volume that has grown and has two complete copies elsewhere.

**Tests:** `Rebuild.SlowMarkPassesOverAWitnessThatLacksRoom`, `.MaintenancePassesOverAWitnessThatLacksRoom`, `.SlowNodeKeepsItsCopyIfTheSpareFails` and `.ReturnDoesNotFillANodeThatLacksRoom`.
