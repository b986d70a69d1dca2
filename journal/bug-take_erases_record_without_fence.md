# After `take` and `release`, a restore proceeds under an unclosed client, which then writes

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Promises:** SNP-4, P2; docs/block.md (the disk "records each client of a writable export, from its handshake until it
closes its last connection").

**Trigger:** QEMU opens a disk through an exclusive gateway and has only read. The gateway restarts. The operator runs
`attachment take` for another holder, `attachment release` and `snapshot restore`. `--standby`: QEMU opens the disk
while the other holder has it. `--upgrade`: QEMU has written over TCP through a shared 53698ab gateway.

**Actual:** The restore exits 0. QEMU reconnects, writes to the restored disk, and reads other data without an error.

**Cause:** Default: `exclude_writers` (src/volume/block/writers.cpp) erases the record of every other holder name, but
only the former holders enter `fenced_holders`. `--standby`: `DiskClient::record_writer` and `RecordWriter` skip a
client that is not admitted at that time. `--upgrade`: `are_writers_recorded_after` (executor.cpp) assumes that an
unrecorded writer belongs to a holder, so `release` clears the mark of a shared one.

**Repeated:** 2 of 2 runs in each mode. Control (no `take` or `release`): refused in each.

**At 53698ab:** Shows too; the fixes of `reader_passes_restore_fence` and `upgrade_leaves_writer_unrecorded` are
incomplete.

**Suggested fix (untested):** Erase only the records of holders in `fenced_holders`, and record every other client.
Let only `reset` clear a mark that was set while the disk had no holder.

**Fix:** `take` now erases only the records of fenced holders, which fixes the first case
(tests/integration/test_nbd_writer_records.py). The standby case, now the script's default, and `--upgrade` remain.

**Test:** tests/known_bugs/scripts/take_erases_record_without_fence.py, an expected failure.
