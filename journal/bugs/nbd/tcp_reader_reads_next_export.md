# A TCP reader of a deleted snapshot continued in the same disk's next snapshot of that name

**Status:** fixed. tcp_reader_reads_next_disk.md has the case of another disk.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** QEMU read a snapshot over TCP. The gateway restarted, and the snapshot was deleted and created again before
QEMU's next request. QEMU reconnected and read the new data without an error.

**Cause:** A reconnection states only the name. Its handshake equals that of a new client with the same address.

**Fix:** A deletion under a reader's record reserves the snapshot's plain name for as long as that record lasts. A new client opens the
next snapshot [by its id](../../decisions/export-ids.md).

**Failed attempts:** Without ids, one interrupted backup would have stopped all later ones of that name until `attachment reset`, which
needs the disk's guest to be stopped. A prototype counted a disk's snapshots as open while it had a reader's record. That did not
cover `--force`, and one interrupted reader blocked the disk's restores.

**Cost:** After an interrupted backup over TCP, a job that reuses snapshot names needs their ids.

**Test:** `tests/integration/test_export_ids.py`.
