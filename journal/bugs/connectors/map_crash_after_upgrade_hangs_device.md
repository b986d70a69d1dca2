# A server that was killed while it removed the I/O scheduler hung its device

**Status:** fixed.

**Found by:** model-run testing of kernel devices, with QEMU guests.

**Symptom:** After an upgrade from 0.5.0 and a kill within 3 s, the server could not exit, no successor started, and all
I/O waited.

**Cause:** The write to the attribute `scheduler` waits uninterruptibly for the requests in progress. Its thread kept
the socket and the mapping's lock.

**Fix:** A child process without descriptors writes the attributes. Waiting for the resends first was rejected, since
any request in progress has the same effect.

**Cost:** Two forks at each connection. A service manager that waits for the whole control group restarts the server
only after its stop timeout (not run).

**Test:** `test_device_outlasts_a_server_that_is_killed_while_it_configures_the_queue` in
`tests/integration/test_map.py`.
