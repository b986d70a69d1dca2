# A TCP handshake that races with a deletion succeeds without a record

**Status:** open.

**Found by:** model-run testing of NBD and the operator's tools.

**Promise:** NAM-6, and docs/block.md: a deletion reserves the name if a TCP client has not closed the disk (ee944af).

**Trigger:** QEMU opens a disk over TCP while `fhv volume delete` runs, without `--force`. The name is reused, and the gateway restarts.

**Effect:** The handshake and the deletion both succeed, and the name is not reserved. QEMU reconnects and overwrites
an acknowledged write of the new disk.

**Cause (from the code):** `DiskClient::record_writer` in src/client/block_client.cpp returns success for every error that is not
retryable, including `not_found` for a disk that was deleted after `Describe`.

**How often:** 3 of 3 runs, after 18, 66 and 96 attempts.

**Control:** 20 deletions that start after the handshake; none frees the name. Exit status 0.

**Test:** tests/known_bugs/scripts/handshake_races_deletion.py, an expected failure.
