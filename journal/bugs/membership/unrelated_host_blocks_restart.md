# A dead host with two nodes kept a restarted volume stopped

**Status:** fixed.

**Found by:** model-run testing of the core under faults.

**Symptom:** After a power failure, a volume did not resume if one member had missed two generations and an unrelated host
was down.

**Cause:** Such a member looks like one with an old disk, so the volume searches the fleet for a later generation. That
search tolerated one node.

**Fix:** It tolerates one host, since a generation's records are on three.

**Failed attempts:** Trusting a member that only missed generations was rejected: an old image of its disk has exactly the
same record.

**Cost:** With [two dead hosts](two_dead_hosts_block_restart.md), such a volume still waits until one is started or both are retired. The same records result
from two rollbacks whose later generation is on those hosts, so resuming could fork it.

**Test:** `DeadHost.HostWithSeveralNodesDoesNotDelayARestartOfAllMembers`.
