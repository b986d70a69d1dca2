# A retirement banned both copies of a volume that it could not see

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** With all three members cut off, the dry run showed no risk, and the volume was lost.

**Cause:** The plan covered only the volumes that some node reported.

**Fix:** The scan compares its result with the name index. An unreported volume is listed without survivors, so the command
is refused while other nodes are unreachable. Without the index, three unreachable hosts have that effect.

**Cost:** Scans that prove absence read the whole index while a node is unresponsive.

**Test:** `RetirementEvidence.VolumeThatNoNodeReportsIsProtectedAndListed`.
