# A displaced node polled a former owner for good

**Status:** fixed.

**Found by:** the simulation's check of an idle network (seed 5237 at `01b6c4b8`).

**Symptom:** A slow node gave its copy to a spare and deleted its data. The volume's owner then changed, and the former one lost its disk.
Once its mark had ended, the node asked that former owner for its role every 2.5 to 5 s, without end. No client was affected.

**Cause:** A node without a role or data hears of no later generation, and `RoleReturn::check_contact` asked only the owner in its record.

**Fix:** If that owner fails to answer, the node also asks the mirror and the witness for a later generation.

**Cost:** Three further exchanges for each failed contact. A silent owner causes one such round per displaced volume, which delays no return.

**Test:** `DisplacedNode.StopsWaitingForAFormerOwnerThatIsDown` and `StopsWaitingForAFormerOwnerWithANewDisk`.
