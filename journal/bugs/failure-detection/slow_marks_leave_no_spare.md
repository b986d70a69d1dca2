# A volume stayed unavailable while every spare was marked as slow

**Status:** fixed.

**Found by:** the simulator's check of availability after a retirement, in one seed of 1,200.

**Symptom:** A volume's mirror and witness were retired. Its owner never resumed, and logged nothing.

**Cause:** The last member needs a spare as its mirror, and placement gives no copy to a slow node. Both remaining nodes were marked.

**Fix:** A volume that cannot serve without a spare takes a slow one, after every candidate has answered or failed.

**Cost:** None.

**Test:** `NewMember.LastMemberTakesASlowSpareIfNoOtherExists`.
