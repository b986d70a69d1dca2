# A refused deletion reserved the name of a disk during an upgrade

**Status:** fixed.

**Found by:** model-run testing of upgrades.

**Symptom:** After the disk's later deletion, a creation under its name failed with "may reconnect over TCP", although no
client had opened it.

**Cause:** The reservation precedes the verb, and remained after a refusal.

**Fix:** A definite refusal cancels the reservations that this call has made.

**Failed attempts:** None.

**Cost:** The command exits 1 instead of 3 if that cancellation fails.

**Test:** `WriterRecordTest.RefusedDeletionByAnOwnerOfVersion03LeavesNoReservation`.
