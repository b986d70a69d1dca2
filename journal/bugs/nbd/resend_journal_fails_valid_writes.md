# The resend journal failed valid writes

**Status:** fixed.

**Found by:** model-run testing of the resend journal, with `qemu-io` and a raw client.

**Symptom:** The only writer of a disk got `EIO` after a restart of the gateway, if it had two overlapping writes in progress. And after an orderly end of a connection,
a new write got `EIO` if it equalled one whose reply the client had read, and another machine had written there since.

**Cause:** The comparison took the process's own write for another client's. The records of read replies ended only at a poll every 100 ms.

**Fix:** A resend that its own process has overlapped runs again if the comparison fails, unless another client has overwritten it ([nbd-resends.md](../../decisions/nbd-resends.md)). The gateway polls once more
when it ends a connection.

**Cost:** Each write is compared with the ranges of the process's writes in progress.

**Test:** `test_overlapping_writes_of_one_qemu_survive_a_restart` and `test_write_with_a_read_reply_is_new_after_the_gateway_has_ended_the_connection` in
`tests/integration/test_nbd_resends.py`.
