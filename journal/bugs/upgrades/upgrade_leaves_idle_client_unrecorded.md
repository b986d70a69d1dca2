# A client that had not written stayed unrecorded through an upgrade

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A client opened a never-written disk through a gateway or an owner of 0.3.0. After the upgrade of the nodes
and a restart of the gateway, `volume delete` succeeded under it.

**Cause:** Only a write cleared `are_writers_recorded`, and a gateway of 0.4.0 sent `RecordWriter` only once.

**Fix:** The owner clears the flag when an earlier gateway renews its lease. A current gateway repeats the command in each
generation until an owner decodes it. A client that has no lease at any upgraded owner leaves no trace, as docs/reference/block.md states.

**Failed attempts:** None.

**Cost:** A disk that was only read through a gateway of 0.3.0 needs `attachment reset` too. That includes a `--read-only`
gateway, whose requests and leases equal those of a writable one before its first write.

**Test:** `WriterRecordTest.ClientOfAnEarlierGateway*`, and `test_idle_client_is_recorded_once_the_owner_is_upgraded`.
