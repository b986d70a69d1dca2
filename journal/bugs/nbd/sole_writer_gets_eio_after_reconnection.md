# A disk's only writer got EIO after a reconnection

**Status:** fixed.

**Found by:** a model's review of the resend journal, and then `qemu-io` with overlapping writes while its gateway was killed, and behind a balancer whose two gateways restarted in turn.

**Symptom:** A valid write failed with `EIO`, although no other client had written the disk. With overlapping writes, 3 of 36,000 failed in 136 restarts. Behind the balancer, the first write
after the return failed if it had the range of the last one before the restart.

**Cause:** There were three.

- A resend's precedents were fixed on its arrival. An overlapping write that followed it then looked like another client's.
- A resend was not its own precedent if its record was younger than its connection.
- A TCP client had another writer id at each gateway.

**Fix:** The gateway determines the precedents again before it fails a possible resend, and they include its own record. A TCP client's modifications name its address as their
writer, and the owner decides on each one that matches a record.

**Cost:** A failing resend is tried twice. Two TCP clients at one address are one writer, also at different gateways. With an owner of 0.5, a resend over TCP can overwrite a later write.

**Test:** `test_resend_that_its_client_overlaps_afterwards_succeeds`, `test_write_that_equals_one_of_a_later_connection_succeeds` and `test_sole_writer_returns_from_another_gateway` in
`tests/integration/test_nbd_resends.py`.
