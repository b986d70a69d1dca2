# A detached tree stalled a client's NFS mounts of other trees

**Status:** fixed.

**Found by:** model-run testing with Linux's NFS client.

**Symptom:** While a client wrote 160 MiB to a detached tree, a read from another tree took 53 s.

**Cause:** Linux shares one connection between its mounts. The gateway held 64 calls for the retry timeout, and read no
further one.

**Fix:** On a connection with several trees, the calls of a stalled tree no longer count towards the 64, and its further
calls are refused at once. A possible resend of a change cannot be refused, so 256 of them still stop the connection,
for at most 30 s beyond the retry timeout.

**Cost:** A busy client with several mounts gets `NFS3ERR_JUKEBOX`, and so a delay of 5 s, during a failover or behind a
rate limit.

**Test:** `test_detached_tree_does_not_block_another_on_the_same_connection` in
`tests/integration/test_nfs_isolation.py`.
