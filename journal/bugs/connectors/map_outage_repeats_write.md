# A write of `fhv map` took effect again after an outage

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** After an outage just above `--retry-timeout`, a write that another machine had replaced was executed again.

**Cause:** At the timeout the server closed the socket, and the kernel resent the write on the next one.

**Fix:** The server keeps the socket, and answers with `EIO`. It opens the disk again under a new connection id, as the
vhost gateway does, so the failed write cannot overwrite a later one.

**Cost:** A request fails after the timeout, where it could survive up to twice that.

**Test:** `test_write_that_another_machine_has_replaced_does_not_take_effect_again` in `tests/integration/test_map.py`.
