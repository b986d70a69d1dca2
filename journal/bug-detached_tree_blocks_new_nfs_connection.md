# After a reconnection, a detached tree blocks a client's other NFS mounts

**Status:** open. No data is lost, and the calls continue once the tree is attached.

**Found by:** model-run testing of the NFS fixes for 0.4.0.

**Symptom:** After a gateway restart, a Linux client wrote 32 MiB to a detached tree. Its read from another tree had not
returned after 80 s.

**Cause:** A new connection's changes may be resends, which must not be refused. They fill the connection's pending calls, and
the gateway reads no further one.

**Fix:** None. The gateway could discard such calls and close the connection once the tree answers. A new connection has
often carried only one tree, so that would change the failover of every busy client. It was not tried.

**Cost:** None.

**Test:** None.
