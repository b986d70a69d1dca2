# Growing a mapped disk deadlocked on Linux 6.12

**Status:** fixed, unless the server is killed during the resize. That case is an expected failure in
`tests/known_bugs/test_connector_limits.py`.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** I/O stopped for `--retry-timeout` and then failed, and ext4 aborted its journal.

**Cause:** The server closed the socket, and sent the new size and the new socket in one netlink message. `nbd_set_size`
freezes the queue, and so waited for requests that waited for that socket.

**Fix:** The socket stays open. Another thread sends the size, and writes the queue's attributes. A termination signal
waits for that thread.

**Cost:** A server that is killed during the freeze leaves it waiting with the generic netlink mutex, which the
successor's socket needs. The driver has no call that ends this.

**Test:** `test_ext4_stays_intact_through_a_drain_a_failover_restarts_and_growth[6.12]` in
`tests/integration/test_map.py`.
