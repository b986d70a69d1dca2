# A deleted bucket serves again after a failover and the return

**Status:** open.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** A public bucket is emptied and deleted between two passes. However many passes follow, the standby's gateways serve its objects to anonymous clients, and the
return to the primary creates it there again.

**Cause:** The standby keeps a deleted volume as its backup, and does not record the deletion. Its copy looks like that of an idle volume.

**Options, none built:** Deleting the copy would let one deletion destroy the backups. Removing the policy of each copy that a pass does not find would damage all of them after one pass
from an empty or another source. A fix needs a mark on the standby's volume that a pass sets from the source's record of that very deletion, that gateways and the return obey, and that an operator can clear.

**Test:** `tests/known_bugs/test_standby_limits.py`, an expected failure. The runbook tells the operator to delete such volumes.
