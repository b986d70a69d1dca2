# A plain retirement could fork a volume whose failover ended after the scan

**Status:** fixed.

**Found by:** the model, with `retired=2 no_recorder plain`.

**Symptom:** The scan showed two survivors, so the command needed no `--powered-off`. One of them then declared a ballot
whose other members were both being retired. Those failed over behind their partition, and the survivor continued alone.

**Cause:** Only the command checked the assertion, and a scan does not show a ballot in progress. A recorder prevents the
fork only in a fleet that has one.

**Fix:** Each node stores which ids were retired without the assertion (`possibly_running_nodes`). A copy whose other members
are both among them waits, and logs the command that ends the wait.

**Failed attempts:** None.

**Cost:** Such a volume stops until `retire` is repeated with the flag. A node before 0.4 does not wait.

**Test:** `RetirementEvidence.CopyThatBecomesTheLastMemberAfterTheScanWaitsForTheAssertion`, and
`survivor_ignores_assertion` in `model_test`.
