# A handshake on a full node left its client unrecorded

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A client opened a disk while a copy's reserve was exhausted, or while the disk had 1,024 records. It got a
writable export and no record, so after a gateway restart, nothing prevented a restore or a deletion under it.

**Cause:** The handshake ignored every final refusal of `RecordWriter`, so that a full node would serve reads.

**Fix:** Such a client gets a read-only export, unless it has a record from an earlier connection.

**Failed attempts:** None. An exemption from the space check was rejected: repeated handshakes would consume the reserve.

**Cost:** The client must open the disk again in order to write.

**Test:** `WriterRecordTest.OnlyARecordedClient*` and `WriterRecordTest.ClientBeyondTheRecordLimit*`.
