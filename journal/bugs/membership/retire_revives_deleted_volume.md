# A retirement revived a deleted volume

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** A mirror missed a deletion, the other members died, and `node retire` let it serve beside a new volume of that
name.

**Cause:** The audit counted an unresponsive member as a holder of the deletion, and the retirement did not consult the name
index.

**Fix:** A deletion that a member misses is copied to another node at once.
The audit counts only reported records. If all are lost, the retirement refuses a lone copy whose volume the index
lacks, until `--deleted NAME` discards it. Without a majority of the registrars, it needs `--not-deleted`.

**Failed attempts:** Discarding such a copy without a flag was rejected: a defect of the index would then destroy the last
copy of a live volume.

**Cost:** A deletion whose member is down gets a fourth record.

**Test:** `RetirementEvidence.AuditReplacesTheDeletionRecordOfAnUnresponsiveMember` and
`RetirementEvidence.NameIndexRefutesACopyWhoseDeletionRecordsAreLost`.
