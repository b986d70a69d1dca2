# A write before a half-close failed although no other connection had written

**Status:** fixed.

**Found by:** model-run testing of disks.

**Symptom:** After two generation changes on an idle NBD connection, a write that was followed by `NBD_CMD_DISC` and a
half-close got `EIO`.

**Cause:** The owner could resolve only a base of its own or the previous generation, and took an older one for a
conflict.

**Fix:** It resolves a base through the configuration's history, which has the end of each of the last 32 generations.

**Cost:** None. A connection that was idle for more generations still gets `EIO` in this case.

**Test:** `ResendTest.WriteBeforeACloseIsAppliedAfterSeveralIdleGenerations`.
