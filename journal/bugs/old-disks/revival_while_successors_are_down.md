# Two old disks revive a generation while every node with a later record is down

**Status:** fixed. Two whole machines that are reverted by under a second remain a [limit](../../../docs/reference/guarantees.md#two-lost-disks).

**Found by:** model-run testing of [old generations](k20_old_generation_revives.md).

**Symptom:** A witness is replaced while it is down, and a write follows. All nodes stop. Both copies boot from earlier images,
together with the replaced witness, and serve the volume without that write.

**Cause:** The three members agreed on the old generation, and did not wait for other nodes.

**Fix:** Two members that [know their disks to be old](../../decisions/old-disks.md) wait for every node. After a power loss none does.

**Failed attempts:** A restarted member was made to wait for every node outside the generation, unless both other members were in
their listed boots. That prevented the revival in the simulator, but failed `RestartedMembersResumeWithoutTheOtherNodes`. After a
power loss, one dead host would stop every volume until its retirement.

**Test:** `test_two_old_disks_wait_for_the_node_with_the_later_generation`.
