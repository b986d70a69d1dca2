# A TCP reader of a deleted snapshot continues in the same disk's next snapshot of that name

**Status:** open. The case of another disk is fixed (bug-tcp_reader_reads_next_disk.md).

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** QEMU reads a snapshot over TCP. The gateway restarts, and the snapshot is deleted and created again before
QEMU's next request. QEMU reconnects and reads the new data without an error.

**Cause:** A reconnection states only the name. Its handshake equals that of a new client with the same address, which
must be served.

**Fix:** None. A Unix socket is not affected.

**Failed attempts:** Two designs were rejected before any code. Letting a reader's record reserve the snapshot's name:
one interrupted backup would stop all later ones that reuse the name until `attachment reset`, which needs the disk's
guest to be stopped. A persistent link for each address: one interrupted reader would give `EIO` to every later client
of that address and name, with no event that ends it.

A prototype counted a disk's snapshots as open while the disk has a reader's record. The script then passed, but not with
`--force`. One interrupted reader also blocked the disk's restores, and every deletion of its snapshots without that flag, so
a backup job would have to pass it. A record for each snapshot would narrow that, and was not tried.

**Cost:** None.

**Test:** tests/known_bugs/scripts/tcp_reader_reads_next_export.py, an expected failure.
