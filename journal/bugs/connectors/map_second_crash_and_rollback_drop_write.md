# Two crashes, a rollback and an upgrade dropped a mapped write

**Status:** fixed.

**Found by:** a model's review of the request journal, and then a QEMU guest.

**Symptom:** A new write succeeded and had no effect.

**Cause:** The second server counted a connection on which the kernel had sent nothing. That explained the transmission
to the server of 0.5, so the new write passed as a resend.

**Fix:** With a transmission that no server has recorded, the write succeeds only if the range then has its data
(../../decisions/kernel-device-resends.md).

**Cost:** That new write fails with `EIO`.

**Test:** `WriteIsVerifiedIfNoServerHasRecordedOneOfItsTransmissions` in `tests/unit/map/request_journal_test.cpp`, and
`test_write_after_a_rollback_and_an_upgrade_is_executed_or_fails[2]` in `tests/integration/test_map.py`.
