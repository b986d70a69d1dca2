# A failover gives a role to a node that was dead during its drain

**Status:** open.

**Found by:** model-run review of drains.

**Symptom:** The node returns, and becomes a member before an orchestrator has cordoned it. Erasing it then removes that
member.

**Cause:** A failover reads only the spare's own intent, not the drain that other nodes store.

**Fix:** None yet. A returning node could fetch that record before it accepts a role.

**Failed attempts:** None.

**Cost:** None.

**Test:** tests/known_bugs/scripts/drained_node_becomes_spare.py.
