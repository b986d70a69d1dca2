# A client that reconnected to a full node after an upgrade got a read-only export

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** With the node's reserve exhausted, the client of an earlier gateway got a read-only export from the
upgraded one. QEMU rejects that on a reconnection, so its reads would fail too.

**Cause:** Such a client has no record, and none could be stored. Any other unfenced client that reconnects has one.

**Fix:** The export stays writable while the attachment lacks `are_writers_recorded`, since the disk then counts as open
anyway.

**Failed attempts:** None.

**Cost:** None.

**Test:** `WriterRecordTest.ClientOfAnEarlierGatewayKeepsItsWritableExportOnAFullNode`.
