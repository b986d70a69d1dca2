# Two old disks revive a generation while every node with a later record is down

**Status:** open.

**Found by:** model-run testing of [old generations](bug-k20_old_generation_revives.md).

**Symptom:** A witness is replaced while it is down, and a write follows. All nodes stop. Both copies boot from earlier images,
together with the replaced witness, and serve the volume without that write.

**Cause:** The three members agree on the old generation, and do not wait for other nodes. Their disks equal those after a power
loss in that generation, from which the volume must resume once its three members are back.

**Fix:** None exists that keeps that promise.

**Failed attempts:** A restarted member was made to wait for every node outside the generation, unless both other members were in
their listed boots. That prevented the revival in the simulator, but failed `RestartedMembersResumeWithoutTheOtherNodes`. After a
power loss, one dead host would stop every volume until its retirement.

**Cost:** None.

**Test:** `revival_while_successors_are_down.py` in `tests/known_bugs`.
