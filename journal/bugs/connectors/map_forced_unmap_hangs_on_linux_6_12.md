# `fhv unmap --force` hung behind pending writes

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** With 128 MiB of writes to an unavailable disk, the command hung in the kernel, and so did `fhv map` of any
other disk.

**Cause:** The server stopped reading at 64 MiB. The kernel's blocked sender held the socket's `tx_lock`, which a
disconnection needs.

**Fix:** The server always reads, and ends at `NBD_CMD_DISC` without waiting for its requests.

**Cost:** It can hold the kernel's whole queue: 128 requests of `max_sectors_kb`, or 160 MiB on Linux 6.12.

**Test:** `test_unavailable_disk_fails_requests_and_is_unmapped_by_force` in `tests/integration/test_map.py`.
