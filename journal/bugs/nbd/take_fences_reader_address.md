# `attachment take` fenced the address of a TCP client that had only read

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** After `take` and `release`, every writer with the address of a backup reader got `EPERM` until `attachment
reset`. No release has this bug.

**Cause:** Readers had gained records, and `take` fenced every shared record.

**Fix:** A record states whether its client has attached. That of an address which has not stays unfenced, so it still
prevents a restore.

**Cost:** As in 0.3.0, such a client can write once it has reconnected after the `release`.

**Test:** `test_take_does_not_fence_the_address_of_a_reader_and_keeps_its_record` in
`tests/integration/test_unclosed_writers.py`.
