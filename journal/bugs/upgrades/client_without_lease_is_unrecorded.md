# A client of a 0.2.0 gateway was undetected until its first write

**Status:** fixed. idle_client_predates_upgrade.md has the client that sends nothing.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A client read a never-written disk through a gateway of 0.2.0. Once that gateway had stopped, `volume
delete` succeeded and reserved no name.

**Cause:** The owner learned of an earlier gateway's client from its `Attach` or its lease, and 0.2.0 has no leases.

**Fix:** The owner clears `are_writers_recorded` before it serves any request of such a program. If it cannot, as with
an exhausted reserve, it serves the request and tries again at the next.

**Failed attempts:** None.

**Cost:** One cached key lookup for each request of a 0.2.0 program to a disk. A disk that such a program has only read
or described needs `attachment reset` too.

**Test:** `WriterRecordTest.ClientOfAGatewayWithoutLeasesCountsWithoutAWrite` and
`test_client_of_the_previous_gateway_counts_without_a_write`.
