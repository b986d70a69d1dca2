# A broken NBD connection counted as its client's close

**Status:** fixed.

**Found by:** model-run testing of the gateways.

**Symptom:** After a TCP timeout or a proxy's restart, a restore and a deletion proceeded under the guest, and `take`
did not fence it.

**Cause:** Any end of the stream removed the writer's record.

**Fix:** Only `NBD_CMD_DISC` is a close, and on a Unix socket the exit of the process, or its end of an idle
connection (libnbd_process_loses_reused_name.md).

**Cost:** A TCP client that ends without `NBD_CMD_DISC` needs `attachment reset`. The exit of a proxy on a Unix socket
cannot be told from that of a client.

**Test:** `test_connection_that_ends_without_a_disconnect_request_is_no_close` in
`tests/integration/test_unclosed_writers.py`.
