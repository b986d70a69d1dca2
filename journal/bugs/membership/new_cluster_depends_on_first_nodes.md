# A new local cluster depended on the nodes that had started first

**Status:** fixed.

**Found by:** a rare failure in the set-up of `test_dead_node_drain.py`.

**Symptom:** Two nodes were killed right after `fhv cluster up`, and their drain exited 1: a third node could not replace its keepers.

**Cause:** A node chooses its keepers among the nodes that answer, and looks for more with a backoff. `cluster up` returned when all nodes answered,
so an early node could still have only those two. In 3 of 6 starts of eight nodes on a busy machine, some node lacked a keeper at the return.

**Fix:** For a new cluster, `cluster up` makes each node review its keepers, and waits for that. A wait in the one fixture would have left the
race in every other test that injects a fault right after a start.

**Cost:** One call per node. `AnnounceKeeperRequest` has a second field, which 0.5 ignores.

**Test:** `test_up_returns_after_every_node_has_all_its_keepers`.
