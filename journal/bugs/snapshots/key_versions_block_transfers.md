# A tree could not be moved once its snapshots held 40 MiB of versions of one key

**Status:** fixed.

**Found by:** model-run testing of backups and snapshots.

**Symptom:** Moves and backfills of the tree were retried for ever.

**Cause:** A pull held all versions of a key, and exceeded the limits of its receiver.

**Fix:** Beyond 8 MiB, the source omits the older versions and names their highest stamp. Transfers and repairs then pull
that key up to that stamp.

**Cost:** `PullChangesRequest` and its reply have an appended field each. Both nodes need this version.

**Test:** `MovedData.KeyWhoseVersionsExceedTheLargestPullIsMoved`.
