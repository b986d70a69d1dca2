# fhv-refresh-disks aborts a QEMU that awaits a migration

**Status:** open.

**Found by:** model-run testing of NBD and the operator's tools.

**Promise:** None directly. NBD-3 covers running guests, and docs/operations.md runs the tool after a migration, without a warning.

**Trigger:** The tool runs on the destination before the migration has ended (`-incoming defer`).

**Effect:** QEMU ends with SIGABRT: `bdrv_co_write_req_prepare: Assertion '!(bs->open_flags & BDRV_O_INACTIVE)' failed`.

**Cause (from the code):** `refresh_disk` sends `block_resize` even for an unchanged size, and never checks `query-status`.

**How often:** 3 of 3 runs.

**Control:** Without `-incoming`, the tool succeeds. Exit status 0.

**Test:** tests/known_bugs/scripts/refresh_aborts_inactive_guest.py, an expected failure.
