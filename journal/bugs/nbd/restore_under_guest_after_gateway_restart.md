# A restore proceeded under a running guest after a gateway restart

**Status:** fixed.

**Found by:** model-run testing of stock clients.

**Symptom:** `snapshot restore` exited 0 while an idle QEMU had no connection. The guest reconnected and corrupted the
restored file system.

**Cause:** Leases and the restore's fence belong to connections, and QEMU reconnects only at the guest's next request.

**Fix:** The root stores a record of each writer, which the gateway removes when the client itself closes its last
connection. A client that opens while a record exists is recorded too, which covers a migration's destination. The owner
refuses the check for clients while a record exists. `fhv attachment reset` is the remedy for a writer that has died,
and fences it if it is a known process. Refusing every disk with a holder would have missed shared gateways, and needed
a `release` after every clean shutdown.

**Cost:** One small durable write when a writer closes. After a hypervisor crash, a restore or a deletion needs `reset`,
`take` or `release`. A new key and three new block commands.
TCP clients with one address share a record.

**Test:** `tests/integration/test_unclosed_writers.py`.
