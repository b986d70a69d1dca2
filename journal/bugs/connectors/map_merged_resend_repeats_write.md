# A resend into which the kernel had merged a write ran twice

**Status:** fixed.

**Found by:** model-run testing of kernel devices, with QEMU guests.

**Symptom:** After a crash of the server under a backlog, an old write replaced another machine's acknowledged one.

**Cause:** Linux merges adjacent writes into a requeued request. The server took the same tag with another range for a
new request.

**Fix:** A resend that covers the recorded range is split. That range keeps its id, and the others get records of their
own (`journal/decisions/kernel-device-resends.md`).

**Cost:** The parts of such a resend run one after another. Each write allocates a vector.

**Test:** `MergedResendKeepsTheIdOfEachEarlierPart` and `MergedResendFailsWithoutStableTags` in
`tests/unit/map/request_journal_test.cpp`.
