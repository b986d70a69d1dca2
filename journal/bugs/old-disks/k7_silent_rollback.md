# A rollback of both copies was silent if the witness had missed the writes

**Status:** fixed. Two whole machines that are reverted by under a second remain a [limit](../../../docs/reference/guarantees.md#two-lost-disks).

**Found by:** model-run testing of partitions, old disks and retirements.

**Symptom:** The volume served its earlier content, instead of stopping.

**Cause:** Only the witness could show the loss. Up to 0.3.0 it heard of a write after up to 5 s, in 0.4.0 after up to 10 ms,
and never while it was down.

**Fix:** Each node [checks its own disk](../../decisions/old-disks.md), and two rolled-back copies stop the volume.

**Failed attempts:** A prototype sent the reports to a recorder after one to the witness had failed, and a restarted member asked
that node. In a simulated fleet of six, the volume then stopped as it should. It was not kept, and ran in no campaign. It cannot help
with three nodes, or before a report has timed out. The report also needs a permanent record on the fourth node, whose drain then
replaced the witness of a volume in which it had no role.

**Test:** `test_two_old_disks_report_a_write_that_the_witness_missed`, `DiskChecks.KeepersShowTheLossOfTwoRevertedMachines`, and for
the limit `DiskChecks.TwoMachinesRevertedBeforeTheNextPublicationLoseAWriteSilently`.
