# Two rollbacks revived an old generation or a deleted volume

**Status:** open. It is fixed wherever a node with a later record answers. A deletion in a fleet of three nodes still
revives.

**Found by:** model-run testing of partitions, old disks and retirements.

**Symptom:** After both former copies booted from old images, and their witness had missed the end of the generation, a
scan found two authoritative copies, or a deleted volume served.

**Cause:** Three original records skipped the query of the fleet, and a deletion without its witness had two records
until an orchestrator ran.

**Fix:** Unless both other members are in their listed boots, a restarted member asks every node once. The volumes of a
node share those requests. A deletion that a member misses is sent to a spare.

**Failed attempts:** With three nodes, all three disks equal those after a power loss before the deletion, from which the volume
must resume, so no rule at the restart can help. An owner was therefore made to refuse a deletion that no third node can store. That
prevents the revival, but was undone: one stopped node then blocks every deletion, which is the remedy for a full disk. The revival
needs two rollbacks as well, and cannot duplicate the name, since no volume is created while one of three nodes is down.

A second variant let the deletion succeed, and repeated the search for a spare, which otherwise runs once. In the simulator, a spare
that returned a second later then prevented the revival. It cannot help three nodes, and was not kept: the added record failed
`RetirementEvidence.NameIndexRefutesACopyWhoseDeletionRecordsAreLost`, whose setup needs only two. So a larger fleet is exposed too
if no spare answers during the deletion, until an orchestrator runs or the witness learns of it. See also
bug-revival_while_successors_are_down.md.

**Cost:** After a restart of two members, I/O resumes 20 ms later, or up to 4 s later if some node does not answer.

**Test:** `RolledBackCopies.LearnTheGenerationThatTheWitnessMissed` and `LearnTheDeletionThatTheWitnessMissed`.
