# One TCP client's close removed the record of another

**Status:** fixed.

**Found by:** model-run testing of the gateways.

**Symptom:** After a gateway restart, a second client of the address wrote and closed, and a restore proceeded under the
first.

**Cause:** The clients of an address share a record, and only the gateway's memory counted their connections.

**Fix:** A record names the group of overlapping connections that created it. The owner clears that name when another
group of the address arrives, and only the named group removes the record, if none of its connections was interrupted.

**Cost:** See closed_writer_stays_recorded.md.

**Test:** `test_writer_is_remembered_across_a_gateway_restart_until_it_closes` and
`test_client_of_the_same_address_does_not_replace_an_interrupted_connection` in
`tests/integration/test_unclosed_writers.py`.
