# Unrelated dead hosts kept a restarted volume stopped

**Status:** fixed.

**Found by:** model-run testing of the core under faults.

**Symptom:** After a power failure, a volume did not resume if one member had missed two generations and unrelated hosts
were down, or were removed but still in a `cluster.toml`.

**Cause:** Such a member counted as one that has lost its record, so the volume waited for the fleet to rule out a later
generation.

**Fix:** A member's own record counts as original however many generations it has missed. An old image of its disk has the same
record, but it cannot have been started since its rollback, or it would have caught up. A fork then takes two simultaneous
rollbacks and a third member that missed the end of the generation, exactly as with a member that missed one generation. The
member still asks every node once. The wait for a lost record tolerates one host instead of one node.

**Failed attempts:** Tolerating one host alone left the bug with two.

**Cost:** That double rollback is no longer noticed while every node with a later record is down.

**Test:** `DeadHost.SeveralHostsDoNotDelayARestartOfAllMembers`, `SeveralRemovedHostsInTheInventoryOfAPeerDoNotDelayARestartOfAllMembers`,
and `revival` in `model_test`.
