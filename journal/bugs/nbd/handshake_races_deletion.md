# A TCP handshake that races with a deletion succeeds without a record

**Status:** fixed.

**Found by:** model-run testing of NBD and the operator's tools.

**Symptom:** A handshake and a concurrent `volume delete` both succeeded, and the name was not reserved. QEMU later
reconnected, and overwrote an acknowledged write of the next disk of that name.

**Cause:** `DiskClient::record_writer` ignored every error that is not retryable, including `not_found`.

**Fix:** Since c50ccd1, such an error leads to a query of the disk's records, which fails for a deleted disk.

**Failed attempts:** None.

**Cost:** None.

**Test:** `WriterRecordTest.HandshakeFailsIfTheDiskIsDeletedBeforeItsRecord`.
