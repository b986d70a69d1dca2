# A request to an unavailable mapped disk never failed with several CPUs

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** Without `--retry-timeout`, a write still waited after 45 s.

**Cause:** The server gave the kernel a closed socket every 100 ms, and each one restarted the kernel's timeout.

**Fix:** The server fails the request itself, and gives the kernel no closed socket.

**Cost:** None.

**Test:** `test_unavailable_disk_fails_requests_and_is_unmapped_by_force` in `tests/integration/test_map.py`.
