# A write after a rollback and an upgrade was acknowledged without being executed

**Status:** fixed.

**Found by:** model-run testing of kernel devices, with QEMU guests.

**Symptom:** A server of 0.5.0 answered the resend of a write. After the next upgrade, a new write of that range
succeeded and had no effect.

**Cause:** The record of the first write stayed in the journal, and the new write had its tag and range.

**Fix:** A record is ambiguous if the cookie counts more transmissions than the journal's connections explain
(`journal/decisions/kernel-device-resends.md`).

**Cost:** That new write fails with `EIO`.

**Test:** `WriteFailsIfAServerWithoutTheJournalMayHaveAnsweredItsPredecessor` in
`tests/unit/map/request_journal_test.cpp`, and `test_write_after_a_rollback_and_an_upgrade_is_executed_or_fails` in
`tests/integration/test_map.py`.
