# A delayed vote gave a role to a node whose drain had exited 0

**Status:** fixed.

**Found by:** a review of the fix of [drained_node_gains_copy](drained_node_gains_copy.md).

**Symptom:** A failover chose a spare, or an owner a new witness. The node was drained before the vote arrived, and then became
a member.

**Cause:** The node stored nothing before the vote, and a scan does not show votes.

**Fix:** The proposer first stores the configuration on that node, and then checks its cordon (`reserve_role`). A drain waits
for a volume of which its node has the current record until that is redundant, which it is not during a ballot. Before the
ballot, the owner reports the witness that it proposes.

**Failed attempts:** None.

**Cost:** Two round trips and a durable write more for a failover to a spare, and, while I/O is served, for a new witness.

**Test:** `NewMember.DrainOfASpareWaitsForADelayedVote` and `DrainOfANewWitnessWaitsForItsDelayedAnswer`.
