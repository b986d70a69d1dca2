# A process that the gateway could not identify escaped its fence

**Status:** fixed.

**Found by:** model-run testing of the connectors.

**Symptom:** A fenced writer outside the gateway's PID namespace, or one that reconnected while the gateway had no free
descriptor, wrote again after `release`.

**Cause:** It got no identity, or one without its start time.

**Fix:** A peer without a pid is recorded and fenced by its socket's address. A lack of descriptors or memory fails the
handshake with `NBD_REP_ERR_SHUTDOWN`, which QEMU retries.

**Cost:** Such peers share one record, like TCP clients with one address.

**Test:** `test_process_that_the_gateway_cannot_identify_is_refused` and, for the fence by address,
`test_fenced_tcp_writer_stays_fenced_until_a_reset` in `tests/integration/test_unclosed_writers.py`. With
`--descriptors`, the original script now ends at the refused handshake.
