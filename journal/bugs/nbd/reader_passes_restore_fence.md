# A client that had only read wrote to a disk that was restored under it

**Status:** fixed.

**Found by:** model-run testing of the gateways.

**Symptom:** After a gateway restart, a restore exited 0, and the same QEMU read other data and wrote without an error.

**Cause:** Only a write recorded a client, unless the disk had other writers.

**Fix:** The handshake of every writable export records the client.

**Cost:** One small durable write at each handshake and each close. An interrupted reader prevents a restore like a
writer, so the fault suite reads its restored and imported disks through `--read-only` gateways. If a full node refuses
the record, the client is served without it until it writes.

**Test:** `test_client_counts_before_its_first_write` in `tests/integration/test_unclosed_writers.py`.
