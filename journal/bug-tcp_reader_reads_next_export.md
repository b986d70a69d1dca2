# A TCP reader of a deleted snapshot or disk continues in the next one of that name

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** QEMU reads a snapshot, or a disk of a `--read-only` gateway, over TCP. The gateway restarts, and the export
is deleted and created again before QEMU's next request. QEMU reconnects and reads the new data without an error.

**Cause:** A read-only export has no record, and a reconnection states only the name. Its handshake equals that of a new
client with the same address, which must be served.

**Fix:** None. A Unix socket is not affected.

**Failed attempts:** Two designs were rejected before any code. A record for each reader: every interrupted backup would
prevent the deletion of its snapshot until `attachment reset`, which needs the disk's guest to be stopped, and a reader
could not open a disk that takes no writes. A persistent link for each address: one interrupted reader would give `EIO`
to every later client of that address and name, with no event that ends it.

**Cost:** None.

**Test:** tests/known_bugs/scripts/tcp_reader_reads_next_export.py, an expected failure.
