# Growing a mapped disk deadlocked on Linux 6.12

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** I/O stopped for `--retry-timeout` and then failed, and ext4 aborted its journal.

**Cause:** The server closed the socket, and sent the new size and the new socket in one netlink message. `nbd_set_size`
freezes the queue, and so waited for requests that waited for that socket.

**Fix:** The socket stays open. Children send the size and write the queue's attributes. A termination signal
waits for them.

**Cost:** None beyond that of [the fix for a crash](map_crash_during_resize_blocks_driver.md).

**Test:** `test_ext4_stays_intact_through_a_drain_a_failover_restarts_and_growth[6.12]` in
`tests/integration/test_map.py`.
