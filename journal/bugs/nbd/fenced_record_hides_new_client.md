# A fenced record stood in for that of a new client

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A client opened a disk from an address that `take` had fenced. After a gateway restart, a restore succeeded
under it. The `attachment reset` that its `EPERM` suggested would then admit its writes to the restored content.

**Cause:** `RecordWriter` failed for a fenced peer, and `has_writer_record` accepted the fenced record, which prevents
no restore. On a full node it also accepted the record of a fenced holder, which the readmission of that holder removes.

**Fix:** Only `Attach` fails for a fenced peer. Its handshake stores a separate record, which its close removes. If no
record can be stored, only one that prevents a restore gives a writable export.

**Failed attempts:** None.

**Cost:** A fenced client that reconnects counts until it closes, as that of a fenced holder does.

**Test:** `test_new_client_with_a_fenced_address_counts_until_it_closes` and
`WriterRecordTest.RecordOfAFencedHolderGivesNoWritableExportFromAFullNode`.
