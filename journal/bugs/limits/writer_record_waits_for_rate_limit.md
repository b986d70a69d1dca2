# The record of an NBD client waited for the volume's rate limit

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A handshake, a close and `attachment reset` queued behind the data of a limited disk, and used its IOPS.

**Cause:** `classify_request` listed the control commands of a disk, and the list lacked the three new ones.

**Fix:** It lists the data commands instead.

**Failed attempts:** None.

**Cost:** None.

**Test:** `WriterRecordTest.RecordDoesNotWaitForTheRateLimit`.
