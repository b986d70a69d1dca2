# Two rollbacks revived an old generation or a deleted volume

**Status:** fixed. Two whole machines that are reverted by under a second remain a [limit](../../../docs/reference/guarantees.md#two-lost-disks).

**Found by:** model-run testing of partitions, old disks and retirements.

**Symptom:** After both former copies booted from old images, and their witness had missed the end of the generation, a
scan found two authoritative copies, or a deleted volume served.

**Cause:** The three members agreed on the old generation. Version 0.4.0 then asked every node once, which found nothing if the two
old disks had held the only later records.

**Fix:** Each node [checks its own disk](../../decisions/old-disks.md). The volume is then listed with lost writes, and serves nothing.

**Failed attempts:** With three nodes, all three disks equal those after a power loss before the deletion, from which the volume
must resume, so no rule at the restart can help. An owner was therefore made to refuse a deletion that no third node can store. That
prevents the revival, but was undone: one stopped node then blocks every deletion, which is the remedy for a full disk. The revival
needs two rollbacks as well, and cannot duplicate the name, since no volume is created while one of three nodes is down.

A second variant let the deletion succeed, and repeated the search for a spare, which otherwise runs once. In the simulator, a spare
that returned a second later then prevented the revival. It cannot help three nodes, and was not kept: the added record failed
`RetirementEvidence.NameIndexRefutesACopyWhoseDeletionRecordsAreLost`, whose setup needs only two. So a larger fleet is exposed too
if no spare answers during the deletion, until an orchestrator runs or the witness learns of it. See also
revival_while_successors_are_down.md.

**Test:** `test_two_old_disks_do_not_serve_a_volume_whose_deletion_the_witness_missed`,
`RolledBackCopies.LearnTheGenerationThatTheWitnessMissed` and `LearnTheDeletionThatTheWitnessMissed`.
