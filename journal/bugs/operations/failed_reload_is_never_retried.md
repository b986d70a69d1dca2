# A failed reload was never retried

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A node that was briefly out of descriptors kept accepting a revoked credential.

**Cause:** The change was consumed before the file was loaded.

**Fix:** `WatchedFile` retries a failed load at most four times a second, and logs each error once. cluster.secret had the
same flaw.

**Cost:** None.

**Test:** `FileReload.IsRetriedAfterALackOfDescriptors`.
