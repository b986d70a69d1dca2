# A full node ended the session of a mount with many open files

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** After 600 opens on a full node, every renewal was refused silently. Another mount got the exclusive lock after 30 s.

**Cause:** A renewal stores the open inodes, and a record that grew by over 512 bytes counted as an allocation.

**Fix:** Session records are not charged. On a full node, a renewal stores fewer inodes instead once the tree's sessions have 16,384. A mount logs a refused renewal. See [the decision](../../decisions/mount-renewals.md).

**Cost:** A tree can exceed a full node's free space by about 170 KiB.

**Test:** `FullNodeTest.EverySessionIsRenewedAndTheirRecordsStayBounded`.
