# After the upgrade, a replica refused its next incremental import

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** The import exited 3 with "an NBD client wrote volume 'replica' under a release before 0.4", although none
had opened it. No release has this bug.

**Cause:** An import of 0.3.0 stores an attachment, and any attachment of that release counted as an unrecorded writer.

**Fix:** It does not count if it names no holder and no process, and its epoch is that of the latest restore or import.
Every writer raises the epoch, so none has attached to the current content.

**Cost:** None.

**Test:** `UsageTest.ImportOfAnEarlierReleaseIsNoUnrecordedWriter`.
