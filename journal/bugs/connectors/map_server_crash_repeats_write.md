# A write took effect again after a crash of the server of `fhv map`

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** A device wrote A, and its server was killed before the reply. Another machine read A and wrote B. The disk
then had A again, and both writers saw success.

**Cause:** The kernel resends an unanswered request, and the next server executed it under a new request id.

**Fix:** The server records each write's tag and request id in a file that outlasts it, and the next server repeats that
id (../../decisions/kernel-device-resends.md).

**Cost:** The device has no I/O scheduler. A resend that cannot be told from a new write fails with `EIO`. A server of
0.5 leaves no record for its successor.

**Test:** `test_write_that_another_machine_has_replaced_does_not_take_effect_again` in `tests/integration/test_map.py`,
`tests/unit/map/request_journal_test.cpp`, and `ShardedDisk.ExecutesEachPartOfAnIdentifiedModificationOnce`.
