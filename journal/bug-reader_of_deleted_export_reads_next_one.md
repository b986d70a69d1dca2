# A reader of a deleted snapshot or disk silently continues in the next one of that name

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Promises:** NBD-6 (`EIO` after a deletion is final), P3; docs/block.md ("A process on a Unix socket whose disk was
deleted gets `EIO` from a later volume of that name").

**Trigger:** QEMU reads `disk@base` on a Unix socket. The gateway restarts. The snapshot is deleted without `--force`
and taken again. `--disk`: QEMU reads through a `--read-only` gateway, and the name passes to another tenant's disk.

**Actual:** QEMU reconnects and reads the new snapshot's, or the other tenant's, data without an error.

**Cause:** `open_export` (src/gateway/nbd/handshake.cpp) creates the `ExportBinding` only for a writable export. The
binding also holds no snapshot identity.

**Repeated:** 2 of 2 runs in each mode. Control (no restart): the deletion is refused.

**At 53698ab:** Shows too; the fix of `client_of_deleted_disk_writes_next_one` is incomplete.

**Suggested fix (untested):** Bind read-only exports too, with the snapshot's cut. That needs no record in the volume.

**Fix:** None yet.

**Test:** tests/known_bugs/scripts/reader_of_deleted_export_reads_next_one.py, an expected failure.
