# A removed host in a peer's inventory kept a restarted volume stopped

**Status:** fixed.

**Found by:** model-run testing of retirements and drains.

**Symptom:** After a power failure, a volume whose member had missed two generations did not resume while an unrelated
node's `cluster.toml` listed a removed host with two nodes.

**Cause:** The search for a later generation tolerates one unresponsive host, but counted each node that only a peer
lists as a host of its own.

**Fix:** It takes the hosts of such nodes from the peer's inventory. Its warning names outdated files as a cause.

**Failed attempts:** Ignoring unresponsive nodes that only a peer lists was rejected: the searching node's own file can
be the outdated one.

**Cost:** If a peer's file lists two removed hosts, such a volume waits until that file is updated, or until a sample of
16 inventories omits it.

**Test:** `DeadHost.RemovedHostInTheInventoryOfAPeerDoesNotDelayARestartOfAllMembers`.
