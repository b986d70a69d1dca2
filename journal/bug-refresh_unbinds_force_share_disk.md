# fhv-refresh-disks ends the record and the binding of an open force-share disk

**Status:** open.

**Found by:** model-run testing of NBD and the operator's tools.

**Promise:** NAM-6, and docs/block.md: a process on a Unix socket gets `EIO` from a later disk of that name.

**Trigger:** The gateway restarts while a read-only `force-share` disk is idle, and `fhv-refresh-disks` then runs.

**Effect:** The tool prints "unchanged". `volume delete` without `--force` then deletes the open disk, and the guest reads
the next disk of that name.

**Cause (from the code):** Since 82bf593, `refresh_disk` adds a connection, fails to reopen, and deletes that connection. The gateway counts
it as the replacement of the interrupted one, as documented, so its close removes the record and the link.

**How often:** 3 of 3 runs.

**Control:** Without the tool, the deletion is refused, and after `--force` the guest gets `EIO`. Exit status 0.

**Test:** tests/known_bugs/scripts/refresh_unbinds_force_share_disk.py, an expected failure.
