# After `take` and `release`, a restore proceeded under an unclosed client, which then wrote

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** QEMU opened a disk while another holder had it, or had written through a shared gateway of 0.3.0. After a
gateway restart, `attachment take` and `release`, a restore exited 0. QEMU reconnected and wrote to the restored disk.

**Cause:** The records assumed that a client which the holders exclude stays excluded. Its handshake recorded nothing,
`take` erased the records of other names, and a change of the holders cleared the mark of an unrecorded writer.

**Fix:** The records follow one invariant, which `src/volume/block/writers.h` states. Every handshake of a writable
export is recorded. A change of the holders ends only the records of the holders that it fences. Only `attachment reset`
clears the mark.

**Failed attempts:** Keeping the records of names that were never fenced missed the clients that had no record.

**Cost:** One durable write for the handshake of an excluded client too. Such a client prevents a restore until it
closes.

**Test:** `test_client_that_opens_while_its_holder_is_excluded_is_recorded` in
`tests/integration/test_nbd_writer_records.py`, and `UsageTest.UnrecordedSharedWriterCountsAfterATakeAndARelease`.
