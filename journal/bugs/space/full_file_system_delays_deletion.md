# On a full file system, deleted files stayed until a healthy mount was fenced

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** With three mounts, deleting 1,000 files freed nothing for 29 s.

**Cause:** A renewal or a close rewrites a page of orphan records without a deletion, so it could not use the reserve. The same held for an unlock or a release in a large record.

**Fix:** A rewritten orphan is not charged, and a record of locks or capabilities only with its growth. A page ends after 64 KiB.

**Cost:** A mutation may take 256 KiB of the reserve instead of about 1 KiB.

**Test:** `FullNodeTest.RenewalsAndClosesFreeTheFilesThatAllSessionsRetain` and `LargeRecordsOfLocksAndCapabilitiesShrink`.
