# After a reconnection, a detached tree blocked a client's other NFS mounts

**Status:** fixed.

**Found by:** model-run testing of the NFS fixes for 0.4.0.

**Symptom:** After a gateway restart, a Linux client wrote 32 MiB to a detached tree. Its read from another tree had not
returned after 80 s.

**Cause:** A new connection's changes may be resends, which must not be refused. They filled the connection's pending calls,
and the gateway read no further one.

**Fix:** Once such calls have waited 5 s for a tree that answers none, the gateway discards further ones and reads on. It
closes the connection after the waiting ones have ended, and the client resends the rest. A failover is shorter.

**Failed attempts:** None.

**Cost:** Each reconnection delays the other trees by up to 5 s. A busy client reconnects once more after such an outage.

**Test:** `test_resends_for_a_detached_tree_do_not_block_another_on_a_new_connection`.
